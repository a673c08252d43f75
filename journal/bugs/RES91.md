# RES91: a schema change starves while workers throttle writes

- **Found by:** `tessdb_sim --seed 4500014052` on 2f0f4773, one of about 26,500 seeds: `the cluster did not become healthy`.
- **Symptom:** the checkpoints (21 KB/s in this seed) limit the writes of every group. The consumer's publication of a staged table fails, and then
  22 calls of `drop_table` fail at their timeout of 1.5 s, 20 of them with `kOverloaded`. The subscription retains its log while the staged table exists, so node 6
  cannot retire. With a longer wait, the drop commits after 34 s, the node retires, and all final checks pass.
- **Cause:** a schema change needs all workers to admit it at once. `WriteAdmission::admit_remote_write` lets the oldest multi-partition write pass
  once it is 500 ms old. Unlike `ExecuteRequest`, `SchemaChangeRequest` does not carry the time since its call began, so each resend starts again at
  `kInitialCatalogChangeAge` (250 ms). In the first 13 s, 939 of the 953 refused prepares of schema changes were younger than 500 ms, and none was older than 600 ms.
- **Failed attempt:** an initial age of 500 ms. The seed still fails with 18 refused drops, probably because older writes hold the turn.
- **Fix:** from protocol version 6 on, a resend carries its age in `ChangeOptions`.
- **Second cause:** with the age alone, one of the script's four changes still reached its deadline. The throttled writes returned one by one with the previous schema version,
  and each delayed the next change by its own age of up to 1 s. That delay now ends 1 s after the last change.
- **Cost:** the home decodes a change once more.
- **Test:** two cases of `WriteAdmissionTest`, and `CallProgressTest.ResentSchemaChangeCarriesItsAgeFromVersion6On`.
