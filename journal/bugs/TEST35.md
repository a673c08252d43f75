# TEST35: the README's test command does not build on a fresh machine

- **Found by:** the tester of the test suite (a model).
- **Symptom:** `scripts/test.sh` and `scripts/build.sh all` stopped with `ares.h: No such file or directory`.
- **Cause:** the upgrade tests build the client library of 0.2.0, which uses c-ares. ac5218d removed `libc-ares-dev` from
  `scripts/packages.sh` when the current library stopped using it. Machines that had built an earlier commit still had it.
- **Fix:** the package is in `BUILD_PACKAGES` again, because the target `all` includes that library.
- **Cost:** none.
- **Test:** the first step of `.ci/run` on a fresh machine.
