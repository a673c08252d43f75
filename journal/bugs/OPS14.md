# OPS14: `tessdb credentials` overwrites `ca.key`

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** with `ca.crt` missing, the only copy of the key was replaced.
- **Cause:** only `ca.crt` was checked.
- **Fix:** the command fails and names the missing file. A new certificate would have another subject, so it would not
  verify the existing hosts. A first run writes `ca.crt.pending` before the key, so it stays repeatable.
- **Twins:** a link to a missing target is refused instead of replaced.
- **Cost:** none.
- **Test:** `test_credentials_keep_the_key_of_an_authority_without_its_certificate`. It fails with 0.3.0.
