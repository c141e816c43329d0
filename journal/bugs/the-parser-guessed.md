# The parser guessed

**Found by:** the review of deb9149, and later readers of its fixes.

**How it showed.**

- `run job -- find DIR ! -name '[0-9]*[0-9]' -delete` deleted the files that it should keep, and `acquire-all '[::7]'` took
  another name. A word in brackets was read as a list.
- `run sync ./sync.sh --limit 10` took the script's flag for its own, so two copies ran together.
- `--value=` swallowed the next word, even `--hold` or `--`.
- `pass --key ''` and an empty `TIDELOCK_KEY` meant the cluster key. `revoke --token ''` revoked every holder, and
  `watch --after ''` skipped changes. `rotate-principal guest ''` ended a key and wrote no new one.
- `revoke --token 010` revoked token 8, and `validate disk -h` exited 0.

**Cause.** CLI11 is lenient, and each of these is one of its conveniences.

**Fix.** It no longer reads the words. [`arguments.cc`](../../src/cli/arguments.cc) gives each word to its option unchanged, or refuses it,
and CLI11 only converts, checks and prints the help. [use.md](../../docs/shell.md) has the rule. Shielding the
words from CLI11 was tried first: each guess needed its own shield, and that for `--` missed a swallowed `--`.

**Tests.** `Arguments.*` walks every option of every command. It finds the numbers by what their variables accept, so a new flag
cannot escape. `LeaseCommands.NamesAndTokens…` and `RunArguments.*` check the same from a shell.

**Cost.** These used to work, and now exit 2: `run` without `--`, or with a name that begins with `-`; `--value -x` (write
`--value=-x`); `-cFILE`; `--hold=true`; `--replica 0 1` (repeat the flag); `--help` beside other arguments; and an empty `TIDELOCK_KEY`.

**Found later.** `--admin=$UNSET`, which CLI11 had refused, now granted every name. A prefix after `=` may not be empty
(`Arguments.AnEmptyWord…`). `--admin ''` still means all names.
