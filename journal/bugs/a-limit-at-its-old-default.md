# `restore` ignored a limit at its old default

**Found by:** an independent test of the operator's tools.

**How it showed.** `max_leases = 3000000` was added to the file before a restore, and 25,000,000 stayed in force. A key that was deleted got release 0.2.0's default.

**Cause.** `restore` compared the file with the backup's copy of its limits. Both give a missing key the default of 0.2.0.

**Fix.** A changed key gets the value that the file would give a new cluster. A key counts as missing at the backup if its copy has the old default, and a cluster that began with the new one still had it.

**What is left.** The backup does not say which keys its file named. So if `set-limit` had changed that limit too, or the cluster was itself restored, an added 3000000 looks like one that was always there.
The backup's value then stays, and `restore` says so. Telling them apart needs a new backup format.

**Cost.** None. **Test.** `Restoring.TakesALimitThatIsSetToItsOldDefault…`.
