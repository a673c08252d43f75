# CHK31: `table drop` fails after a promotion

- **Found by:** an independent tester of the fix of [ACL15](ACL15.md) (a model).
- **Symptom:** with the file of the former primary, the command dropped the table at the serving site, waited for its timeout, and failed.
- **Cause:** it removed the privileges only through the processes of that file.
- **Fix:** while those do not serve, it tries `network.other_site_addresses`, as the library does.
- **Cost:** none.
- **Test:** `tests/reproductions/sites/chk31_*`.
