# When checkpoints run, and what happens when they are too slow

## Problems

1. **The bound on disk use depended on the machine's speed.** With 286 MiB under one partition key and a log limit of 8 MiB, a loaded
   machine reached 601 MiB against a bound of 594. Nothing but the checkpoint's speed limited the log, and the scheduler counted files
   as gone once it had asked for their removal. With checkpoints held to 2 MiB/s, the old code fails every time: 38 MiB against 31.
   The measurement was right: a listing that counted a renamed checkpoint twice would have been off by 286 MiB.
2. **Nodes with many workers collapsed.** A round of checkpoints took 1 GiB + D/4 of log, where D is the data. With 2.6 GB on each of four
   nodes, each byte of log caused 1.55 bytes of checkpoint, and as much read-back. The bound allows a log of about D + 2 GiB, so most of it was unused.
3. **Trimming stopped at high rates.** An entry waited for one further entry, which is 2 ms of a busy partition's log. Most decisions live longer.

## Options for the rate

Figures are calculated for `charging` at 1,000,000 tx/s on four nodes with 2.6 GB each, which write 490 MB/s of log together.

| Option | Checkpoint writes, MB/s | Verdict |
|---|---|---|
| Before | 760 | |
| `checkpoint_log_bytes` for each worker | 100 | Rejected: an eight-worker node would need 16 GiB more than the stated bound at any load |
| Use 7/8 of the stated bound: the oldest checkpoint first, at the lowest rate that meets every deadline | 360 | Kept (`CheckpointRound`) |
| Also count at most 64 MiB/s of log, the rate up to which the bound is promised, and at least one worker's share | 200 | Kept (`LogClock`) |
| Skip unchanged tables, or write only changed rows | Not built | `telco` changes 8 bytes in nearly every 2 KB row within a round, so only `charging` would gain, and a checkpoint would depend on older files |

The scan used to run at the highest rate after each batch of log, and at the lowest in between. It now spreads its deficit over two epochs.

## Options for slow checkpoints

[DISK16](bugs/DISK16.md) rejected refusals, because a slow checkpoint would become an outage.

| Option | Result |
|---|---|
| Refuse writes at the limit | Not built: they would stop for the rest of a checkpoint |
| Admit a fraction of the remaining space in each epoch | Not built: that decays to nothing within 3 s |
| **Reserve log for the remaining checkpoint work, and release it as bytes are written and read back** | Chosen. In the simulated test, the longest refusal was 2.3 s during checkpoints of 8 s; epoch records use most of that test's tiny reserve |

The slow disk may be the backup's, so a node sends its allowance to its peers. The leader takes no part. Refusals end when checkpoints
fail or stall, because waiting then frees nothing. After a restart, an exclusion or a deletion of data, the log may already exceed the limit. That excess is
tolerated and shrinks with each checkpoint; otherwise a returning node would stop its group's writes for a whole round.

The test with 286 MiB now peaks at 581 MiB, and the one with slow checkpoints at 17 MiB.

## Results

Four nodes of six workers on a quiet machine with 32 cores and one disk, without a profile-guided build. The new build also has other changes of the request path.

| Load | Result |
|---|---|
| `telco`, 3.5 million tx/s, 1 million subscribers, six runs of 6 s | 87 bytes of log and 33 of checkpoints for each transaction, no refusal, no error |
| The same at 6 million offered | The two best runs completed 5.6 and 5.7 million without a refusal for the disk, writing 650 MB/s. The four others had 220 to 744 refusals |
| `charging`, 650,000 tx/s, 2 million devices, three runs of 30 s | **It collapsed before and after:** 315,000, 394,000 and 416,000 completed before; 250,000, 349,000 and 275,000 after |
| Two nodes of eight workers with 7 GB each and 96 partitions, `telco` at 1.5 million tx/s for 30 s, one run | Worst p99 1.8 ms, longest 102 ms with two refusals, no error, 12.5 GB on each disk. After SIGKILL of all processes, without their mirrors, the nodes were live in 12.7 s and complete in 23.5 s |

The collapsed runs wrote 470 MB/s, less than the disk took for `telco`, so its bandwidth is not the cause. In a collapse, decisions outlive their epoch and are not trimmed, so the log
grows to 900 to 1,300 bytes for each transaction. The disk threads also share their CPUs with the overloaded generator. Whether a refusal or a lack of CPU starts it is unknown.

One cause of refusals was found by reading afterwards. The backlog limit after a slow sync, and the size of a batch, were 4 MiB for a node of any size. Six busy workers log that in little more than an
epoch. Both now grow with the workers.

A second log thread was not built. The thread took 7% of a core at 30 MB/s, with 36 partitions, and the workers compress.
