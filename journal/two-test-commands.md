# Two test commands

**The problem.** On a bare Debian with six busy cores, `make test` took 77 minutes and 11 GB, with no warning. It ran
eight suites one after another, and below eight cores it ran the tests of real clusters one at a time.

**Where the time goes.** Measured on a shared machine of 32 virtual cores; a run "on four" was pinned to four of them.

| part of `make test` | CPU seconds | minutes on four cores |
|---|--:|--:|
| the C++ build | 2,015 | 8.4, by division |
| building and linting the Go and Python clients, with downloads | 245, with the next row | 1.3 |
| the clients' tests | | 1.3 |
| unit tests and real processes, two clusters at a time | 390 | 4.6; 5.0 beside the simulator |
| the simulator's stories and 8,000 seeds (4,000 on a machine of four cores) | 485 | beside the row above |

That is about 16 minutes, without apt's downloads. We did not time the whole command on a machine of four cores.

**What we changed.**

- Real clusters mostly wait, so two run on four cores. That is no denser than one on two cores, where every test must
  pass. The sanitized builds keep four cores for each cluster.
- Suites that read no clock run beside the real processes, on half of the cores and at the lowest priority.
- The two tests that need Chromium and Prometheus moved to `make test-all`, with those packages.

**What we left.** Builds do not overlap with real processes, since a linker's writes would delay the servers' fsyncs.
Compiler flags buy little: in four typical files, parsing alone was 51 to 66% of the time, `-O1` saved at most 5%, and `-Og`
2 to 20%. Precompiled headers might save two minutes, but ccache and clang-tidy each need special handling for them. We did not try them.
