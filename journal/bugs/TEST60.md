# TEST60: three false alarms and three gaps of the simulator's checks (fixed)

| Seed | Report | Trace | Change |
|---|---|---|---|
| 1200007752 at e908df4b | A gap in the witness files | The witness's disk needed over half of `disk_timeout`, which P2 allows. The check measured that time from the replica's log entry, which a slow disk had delayed by 100 ms | It measures from when a witness learns of the commit, as the witness does |
| 1200001642 at e908df4b | No service in a cluster of one group | The only live node crashed 50 µs after it had chosen the view that lists its restarted peer. No other process had learned that view, and the peer and the arbitrator are no quorum of the previous one. The cluster rightly waits | The script, which already waited for that view, waits until the peer or the arbitrator has it |
| 1300001358 at ebd04b74 | A recovery although a node survived | Both nodes crashed. Their witness was an arbitrator that had closed its logs before the view that chose it | The monitor counts a witness only if it could have followed the log |

| Gap | Now |
|---|---|
| `WitnessedLogCheck` started only once the files had covered a replica, so it missed a backfill that never starts | It also applies to a replica that left with a current disk, until another process fails. A backfill excuses a gap only while it sends requests. The mutant `missing_backfill` checks that |
| The history checker accepted the status `unknown` in any run | It needs `--allow-unknown-epochs`. The simulator and the harness pass that only after a declaration |
| The monitor ignored all durable epochs of a forked generation | It checks those that a client is told |
