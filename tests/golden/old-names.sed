# Gives these tests the headers and names of the releases up to 0.5.0, for `record`.
s#"leases/(operations|streams|admission|tails)/#"leases/#
s/config_fingerprint/charter/g
s/\bWal(Space)?\b/Journal\1/g
s/\bwal\b/journal/g
s/\bHardState\b/Standing/g
s/\bhard_state\b/standing/g
s/\bcommitted\b/saved/g
s/\bcommits_slowly\b/saves_slowly/g
s/\bSessionCommitted\b/SessionSaved/g
s/\bVersionCommitted\b/VersionSaved/g
s/\bClearWaitQueue\b/ClearLine/g
s/\bWaitQueueCleared\b/LineCleared/g
s/\bOffer\b/YourTurn/g
s/(\.|->)waiter\b/\1place/g
s/request\.waiters\b/request.places/g
s/\.waiters = "/.places = "/
