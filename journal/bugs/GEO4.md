# GEO4, GEO3, GEO20: a promotion discarded the work that a schema change then confirmed

- **Found by:** the testers of sites (models).
- **Symptom:** across a promotion, `TRUNCATE; COPY; COMMIT` and `restore` succeeded with an empty table, and `CREATE UNIQUE INDEX` with
  two thirds of its entries missing.
- **Cause:** each took a durable epoch for final. The last step (`ReplaceTables`, `FinishIndex`, `FinishRestore`) then committed at a
  promoted site that lacked the epoch.
- **Fix:** the request names the epochs that it depends on (`ChangeOptions::required_epochs`), and its home refuses it if the view says
  that one is lost. The load fails with 40001, the build starts again, and the restore asks for `--resume`.
- **Rejected:** naming the generation, which would also abort after a switchover or a recovery that lost nothing. Waiting for
  protection would make loads depend on the standby.
- **Cost:** a few bytes in the request. It needs protocol version 6.
- **Tests:** `BuildStartsAgainIfAPromotionDiscardsItsDurableBackfill`, `SchemaChangeFailsIfAPromotionHasDiscardedItsEpoch`, and the
  reproductions.
