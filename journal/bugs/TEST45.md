# TEST45: TSan reports a race inside OpenSSL

- **Found by:** a full run of CI, in `test_workload_and_rejoin_over_tls`.
- **Symptom:** a node exited with a report of a read in `ASN1_STRING_cmp` of 20 bytes that another thread had allocated under a lock. Both threads were in their first handshakes.
- **Cause,** inferred from the report: OpenSSL caches the CA certificate's key identifier at its first use. Later readers test a flag with an atomic load
  instead of taking the lock, and TSan does not see the atomics of an uninstrumented library.
- **Fix:** a suppression for that one function. The test is unchanged, and races in the rest of OpenSSL are still reported.
- **Result:** the test failed 2 of 40 runs without the suppression, and none of 33 with it.
- **Cost:** none.
