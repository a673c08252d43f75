# ADM12: an archive deletes an operator's file in its directory

- **Found by:** the tester of the operator's tools (a model).
- **Symptom:** the next start of `tessdb archive` deleted `backup-20270110.1530`.
- **Cause:** it removed each unlisted name that parses as an epoch. Its twin removed `index.` with any six characters, such as `index.before`.
- **Fix:** the index names each file before the archive creates it, and after the retention has given it up. Only those are removed.
  Temporary files of all tools end in `.partial-XXXXXX`.
- **Rejected:** comparing the epoch in the name with the one in the file. An operator may name a backup by its epoch, or put an expired one back.
- **Cost:** one more write of the index for each new file and each removal. The index has an appended field. What a killed archiver of 0.5.0 has left stays in the directory.
- **Tests:** `test_archive_removes_only_its_own_files`, and `adm12_*.py`.
