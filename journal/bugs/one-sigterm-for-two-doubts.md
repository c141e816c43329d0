# `run` sent SIGTERM only for the first doubt

**Who found it.** An independent test of the clients, at 3615f924.

**How it showed.** A job survived the SIGTERM of a short outage. A later revocation brought it no warning, only the kill.

**Cause.** One flag both chose the exit code and held back the signal, so it was never reset.

**Fix.** `run` signals at each change from held to doubt. The exit code is 75 after any of them, as before. That costs nothing.

**Test.** `Job.IsWarnedAgainAtALaterDoubt`.
