# Build and lint cost

With an empty compiler cache, `.ci/run` needed about three CPU-hours. Most source files have 100 to 300 lines, and
each spent its time on the same standard, Boost, Abseil and fmt headers.

CPU seconds for the 21 library sources of `src/engine/transaction`:

| Translation units | g++ -O2 | clang-tidy | Longest compilation |
|---|---|---|---|
| One for each file | 97 | 246 | 11 |
| Unity, 10 files each | 35 | 39 | 19 |

The presets use batches of 10, so that one edit recompiles for about 20 s. clang-tidy gets each target as one unit, which
also finds every name collision, whatever the batches. The whole tree had one such collision.

- `misc-unused-using-decls` looks only at the main file, so it was removed.
- A missing include can go unnoticed until the batches change.
- `__FILE__` became an absolute path, which would keep clones from sharing a compiler cache, hence `-fmacro-prefix-map`.
- A source that a mutant replaces must stay a unit of its own.

Precompiled headers were not tried. They save neither template instantiation nor clang-tidy's matching.
