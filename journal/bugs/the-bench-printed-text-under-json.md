# The bench printed text under `--json`

**Who found it.** A new test that runs every command with `--json` (N34).

**How it showed.** `bench` and `bench-merge` printed their summary before their object, and `bench-draw` printed bare SVG.

**Cause.** The bench wrote its text to standard output without looking at the flag.

**Fix.** With `--json`, the summary goes to standard error, and `bench-draw` prints `{"svg": …}`.

**Test.** `json_test.py`. It fails if `--help` lists a command that it does not run.

**Cost.** A script that wants both the summary and the object must add `2>&1`. The documented `| tail -1` works as before.
