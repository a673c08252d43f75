# Witness files that count for the watermark

## Problem

In release 0.4.0 a group could need a backup although its witnesses had acknowledged every commit ([MEMB184](bugs/MEMB184.md)). There were four causes:

- A data node kept the last 8 MiB of a witness log in memory only, and no epoch waited for a witness. After a power loss, the last durable epochs were on one disk.
- The end of a generation marked a witness's whole tail as committed, with the records of a deposed primary.
- Files of an ended generation were read forward in one special case only: a fenced requester, the last generation, and a witness whose new log had not started.
- The empty tail that an arbitrator writes at its exit started its next log at LSN 0. Every earlier archive then lay above that base, counted as
  discarded, and was **deleted**. This is why the earlier attempt, which only relaxed the special case, failed.

## The rule

1. A witness archives only records that it knows to be committed, and syncs them at each close record.
2. The watermark waits for that.
3. Any absent replica may read an ended generation forward, up to the first record that closes its restart epoch.
4. A log with that record has all commits of the earlier generations, so its replica can be promoted without a second recovery.

`models/witness_files.pml` checks 1 to 3 exhaustively, and five variants fail. Its first version failed too: after a recovery that restores a seal, the model
let the group commit without a new return. The code cannot do that, but it showed that the resume epoch is needed in every generation.

## A sync in each epoch

| Option | Result |
|---|---|
| One piece for each close record | Not built. An idle partition closes 12 to 25 epochs a second with about 55 bytes each. A piece takes a 4 KiB block and about 400 bytes of index, so a day's absence would cost 4 to 8 GB of disk and 400 to 800 MB of memory for each partition, and the size limit, which counts records, would never act. An absent replica would fetch with one disk read for each epoch, and an arbitrator would sync one file for each partition in each epoch |
| Rewrite a growing last piece | Not built: quadratic, 64 KiB for each partition and epoch on average |
| **Increments**, which the next full piece replaces | Built. All partitions share one file, so an epoch costs one sync. At most 256 precede a piece. Records are written twice unless an epoch fills a piece. A later process reads increments as ordinary pieces, so there is no second reader |

The replicas no longer ask for a write before a checkpoint, because every close record causes one.

## Who limits the wait

| Option | Result |
|---|---|
| The leader or the replica skips a witness that lags | Not built. It cannot tell a slow disk from a dead witness. Skipping a dead one would make the last epochs durable on one disk, and gains nothing, because no later epoch closes without it |
| The witness reports an epoch when it has synced it, after half of `disk_timeout`, or at once after a failed write | Built. No other process has a timer or a state for it |

The first version also waited for a new witness's backfill of the last durable epochs. Under ten pauses in turn, each of which chooses new witnesses, the durable lag reached 1,440 ms,
and 2,360 ms with limited bandwidth; `OverloadScenarioTest` allows 1,000. Without that wait it was 1,280 and 1,240 ms, because a new witness has no close record until locks let the next
epoch close. It passes now that the epochs which were closed before the group had witnesses do not wait for them. So the files are complete only after the backfill, which `status`
shows. Former witnesses are released only once the new ones have synced everything; before, a release could precede that sync.

A rolled-back or outdated disk now recovers from the witnesses' files too. The tests of the wait for the current disk therefore remove those files.

## Who cuts an ended generation

| Option | Result |
|---|---|
| The witness truncates its archive at the new generation, and continues that log | Not built. It needs the position of every close record in each header. And a close record can skip epochs: a witness whose archive starts with a close above the restart epoch cannot know whether that is the first one |
| The requester sends its last closed epoch, and the witness cuts each piece as it reads it | Built. The requester's log is contiguous, so the answer is exact. The state now applies close records of lost epochs, or a checkpoint would forget that the restart epoch is closed |

Three kinds of records pass that test although a recovery has discarded them. They are read only backward, where each position is compared:

- Those after the return from a seal, if the recovery restores the seal. Their first close looks like one that skips epochs. Each piece names the resume epoch.
- Those in files of format 4, which may be uncommitted.
- Those from before a declaration that skipped generations.

`tessdb_sim --restore-loss` found a relative of the fourth cause in 1 of 200 runs. A witness that had only synced a backfilled piece in the new generation restarted with its log ending
there, and deleted the later pieces of the old generation as discarded. It now does so only after a record of the new generation's terms is synced.

## The simulator's invariant

`WitnessedLogCheck` at first required an unbroken log from the start of every absence. Of 3,000 seeds, one then failed because restored peers had kept no records for a node that was still
listed, and one because the first witnesses' only source was cut off before their backfill. The latter is a documented limit, so the check now starts once the files have covered a replica.
It still finds the gap of [MEMB185](bugs/MEMB185.md).

## No fix for an erased arbitrator

While a rack is absent, the live replica L and the arbitrator W are the only holders of the records that the absent replica A lacks. L has dropped the older ones, and has only the rows that result.

1. P1 lets L fail at any instant, as long as A survives. So at every instant, the processes other than L must have all commits.
2. When W's disk is erased, the processes other than L have A's state, and the records since W's restart. The commits between them exist only in L's rows.
3. Any protocol must therefore send data from L, which takes time. It cannot start earlier, because nothing announces the erasure, and no third machine has to exist.
4. L can fail before that transfer ends. Two runs that differ only in one of those commits then leave the same state on all other processes, so no protocol answers both correctly.

Refusing writes does not help, because those commits were acknowledged before. Keeping the whole log on L too would shorten the window to a backfill, but not close it. So this is a limit of P1
([MEMB151](bugs/MEMB151.md)), and `status` shows it.
