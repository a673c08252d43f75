# The schedule of CI

## Problem

`.ci/run` took 39 to 44 minutes on 32 cores, most of which were idle. Every test program and mutant had a whole-program link, pytest ran alone with 8 workers,
and tests that assert a time shared cores with their neighbours ([MEMB91](bugs/MEMB91.md), [TEST42](bugs/TEST42.md)).

## Changes

| Change | Effect |
|---|---|
| The preset `check`: `-O2` without link-time optimization | A link takes seconds instead of a minute. Only the demo and the package use `release` |
| `CCACHE_BASEDIR`, and no hash of the directory | A second clone builds `tessdb` in 4 s. Before, `-g1` and absolute include paths made every clone miss |
| A mutant's search ends at the expected failure, not at the tenth failure | The rare mutants took 94 to 218 s on 8 jobs each, and now at most 9 s |
| Linters and simulated tests run under `SCHED_IDLE`, beside pytest | They fill the cores that real processes leave idle, and yield to them at once |
| 16 pytest workers instead of 8 | 6 minutes instead of about 11 |
| The marker `timing` | Those tests run last, on an otherwise idle machine, with four cores each |
| A failed step does not stop the others | One run shows all failures |

Two fixed sets of cores, one for real processes and one for the simulator, were the alternative. That needs a ratio for each machine size, and was not built.
The results of clang-tidy and Spin are not cached: neither is on the critical path.

## Coverage given up

- ASan runs every second simulator scenario, and not the four slowest. The hash of `src` selects the half. `check` runs all of them.
- TSan no longer runs the membership tests and the 50 seeds, which start no thread.
- The tests no longer run a program with link-time optimization, except in the demo. `scripts/test.sh --preset release` does.

## What failed

- A directory's `LABELS` do not reach a test with its own `WORKING_DIRECTORY`, so the simulator's shards first ran in the foreground.
- `membership_test` takes 9 s in `check`, but 6 minutes under ASan, and all later steps waited for it. It now has shards in the background.
- On a host with other work, tests that require "no deadline passes" failed although they read no clock: large requests beside `charging`, and range updates with a
  `statement_timeout` of 2 s. They have the marker too. At a load average of 200, three tests also failed under TSan; they pass on an idle host.
- Idle priority only orders the processes of one session, because of the kernel's automatic groups.

## Result

On 3346ab7, `.ci/run` took 21 minutes on 32 cores, although a part of the compiler cache was cold and 6,000 seeds ran beside it: 4.6 minutes for the sanitizer builds and their
first tests, 7.2 for the sanitized pytest runs and the fuzzers, 6.7 for pytest, and 2 for the `timing` tests and the demo.

## Disk use

A full disk failed one run. `build/check` had 2.5 GB without the mutants, and 85% of each program was debug information.

| Change | Effect |
|---|---|
| Test programs, microbenchmarks and fuzzers have compressed debug sections | Each is 40% of its size. `tessdb` has none, because TSan reads them while it runs, to match suppressions |
| Thin archives | 0.3 GB less in `build/check`, which has 1.7 GB with both changes |
| Mutants have no debug information | About 60 MB less for each of 16 |
| The sanitizer presets build no microbenchmarks | No test ran them |
| A test that passes deletes its directory | pytest kept those of three sessions |
