# HIST5 = GW30: a unique key whose build failed stays enforced

- **Found by:** the history tester (a model).
- **Symptom:** `add_unique_key` returned `kUnavailable`, and the key kept rejecting writes. The client tester (a model)
  also got the outcome "committed" for an index that was never built (GW30).
- **Cause:** the builder ignored the result of its only `DropIndex`, and an unknown outcome named the ID of the build's
  first step.
- **Fix:** an error is definite only once the drop has committed. Otherwise the call reports `kOutcomeUnknown`, with an
  ID that has committed only if the build has finished, and the client repeats the drop every 100 ms while it lives.
- **Twins:** a first step with an unknown outcome, a failed `FinishIndex`, and the destruction of the client take the
  same path.
- **Cost:** a build that is repeated within 100 ms of the cluster's return can be dropped by the earlier one, and then
  fails with `kNotFound`.
- **Test:** `IndexBuilderTest.FailedDropMakesTheOutcomeUnknownAndIsRepeated`, which fails with the previous builder.
