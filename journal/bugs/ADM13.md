# ADM13: an archive takes no backup after a promotion

- **Found by:** the tester of administration (a model).
- **Symptom:** the archive kept receiving changes from the promoted site, but every backup failed, so the retention removed nothing.
- **Cause:** each backup made a new client from the file, without the addresses that the stream's client had learned.
- **Fix:** backups use the stream's client. That also covers a cluster whose nodes have all been replaced since the start.
- **Cost:** pages and changes share one client thread.
- **Test:** `adm13_archive_takes_no_backup_after_failover.py`.
