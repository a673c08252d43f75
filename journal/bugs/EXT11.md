# EXT11: with a SHA-1 certificate, the gateway refuses the right password

- **Found by:** the platform tester (a model).
- **Symptom:** libpq's default channel binding failed.
- **Cause:** the binding used the signature's hash unchanged.
- **Fix:** SHA-256 replaces MD5 and SHA-1, as RFC 5929 says.
- **Twins:** an Ed25519 signature names no hash, so the gateway does not offer channel binding for it.
- **Cost:** none.
- **Test:** `test_login_with_any_signature_algorithm`; SHA-1 and Ed25519 fail with 0.3.0.
