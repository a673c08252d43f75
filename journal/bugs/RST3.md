# RST3: a recovery below a seal ignores the witnesses' files

- **Found by:** the restarts tester (a model), from the simulator's seed 4700005927 (MEMB249).
- **Symptom:** the site loses power within 100 ms after a group has gone offline, and the disk of its last replica is lost. The advised declaration
  lost 9,150 of 12,584 durable commits, although the witnesses' files had them.
- **Cause:** `list_extensible_disks` asked only for current witnesses, and a seal makes them former ones. Once the earlier replica did fetch, it also stopped at the
  seal's base and asked the holders, which do not answer during a recovery.
- **Fix:** every witness set counts, and a fenced replica keeps asking the witnesses. No declaration is needed then.
- **Twin (KB4):** a recovery at or above the seal dropped the witness sets, so an earlier replica never asked for the files, and could not return unless the holders had
  copied the whole log. The group now keeps a set without members, which makes a replica ask every process.
- **Not built:** below the seal, the holders' copies still do not count. They add records only if every witness file lacks the durable epoch, which needs slow or lost
  witness disks as well.
- **Cost:** none outside recoveries.
- **Test:** `SealRecoveryScenarioTest`.
