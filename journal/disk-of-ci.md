# The disk that a whole test run needs

**A whole run of 330c16d1 failed 25 tests, all for a full disk.** The same commit had passed beside it, and that run's build folders were still there.
The Makefile said that a run needs 11 GB. Its builds alone had grown to 33 GiB, and the tests write up to 8 GB more.

## Where it went

| folder, MiB | objects | archives | programs |
|---|---|---|---|
| `build` | 1,715 | 1,078 | 4,647 |
| `build-sanitized` | 2,932 | 1,667 | 12,195 |
| `build-fuzz` | 873 | 885 | 1,623 |
| `build-threads` | 624 | 501 | 1,028 |

Each of about 45 test programs links most of the product. In the 155 MB of `tidelock`, 9 MB were code and 134 MB were debug information, mostly the names of templates, even at `-g1`.
A sanitized program of 250 MB had 96 MB of debug information, and 49 MB of relocations for the sanitizers' tables.

## Options

| option | gain | verdict |
|---|---|---|
| compress the debug information (`-gz`) | `tidelock` takes 48 MB in place of 155; objects and archives shrink too | chosen: stack traces keep their lines |
| pack the relocations of sanitized programs | up to 49 MB in each | chosen |
| no debug information in tests | somewhat more | a sanitizer's report would have no lines |
| shared libraries | not tried | the tests would run other code than users do |
| delete each build after its last test | none at the peak, when all exist | and a second run would build again |

`tests/run` now ends with the disk's free space at first and at least, so that a full disk is plain at the end of the output. The Makefile has the current need.
