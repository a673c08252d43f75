# DRV5: a deep statement overflows the stack of the parser's thread

- **Found by:** the driver tester (a model).
- **Symptom:** SIGSEGV with `ulimit -s unlimited`.
- **Cause:** the thread's stack size came from `RLIMIT_STACK`.
- **Fix:** that thread parses on a fiber with the parser's stack size.
- **Twins:** planning and evaluation already run on the session's fiber.
- **Cost:** one mapping for each text above 32 KiB.
- **Test:** `test_parser_does_not_depend_on_the_stack_limit`, which fails with 0.3.0.
