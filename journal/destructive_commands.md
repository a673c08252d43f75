# Commands that delete, overwrite or stop

Results on c2b5e71 with 4 nodes, mostly from one run each. An unreachable node has its packets dropped, unless the cell says otherwise. A model tested them. OPS40 to OPS43 and OPS46 to OPS48 were fixed afterwards.

| Command | Ctrl-C | Unreachable node | Twice in a row |
|---|---|---|---|
| `cluster stop` | Once requested, the stop completes; all rows kept | Clean stop, exit 1, names the node. A repetition warns of a loss after "epoch 0.0", although the stop was clean. Killed node: exit 0. **Rejecting firewall: exit 0 while processes run (OPS47)** | Exit 0, "stopped 0 processes". Concurrent: both exit 0 |
| `cluster stop --force` | Not run | Exit 0 with warnings; the node keeps running | After a plain stop: exit 0 |
| `drain` | The node exited in 2 of 3 runs and stayed in 1; all rows kept | Target or its only peer: exit 1. Arbitrator or a node of another group: exit 0 | Exit 1, connection refused. Both peers at once: one is refused as the last replica |
| `cluster declare-stopped` | At the prompt: no effect. While waiting: withdrawn (script of OPS4) | Accepted for that node, which rejoins later. Refused for processes that answer. **OPS44** | Exit 0, no further skip of views. **From the other rack: OPS45** |
| `cluster resize` | A repetition completes it; the earlier size cancels an unstarted growth; all rows kept | Paused node: exit 1 at the timeout, nothing deleted. Killed node: completes | Exit 0, no change |
| `cluster finalize` (version already active) | No change | Exit 1, names the nodes | Exit 0 |
| `backup`, `export` | Previous file intact; the partial file remains, as documented | Exit 0, all rows | Replaces the file |
| `restore` | Tables stay closed; `--resume` completes | Cut off during the command: exit 0, all rows | Exit 1, tables exist; also for a second `--resume` |
| `import --on-conflict replace` | A repetition completes it | Exit 0, all rows | Same rows |
| `import` with generated keys | A repetition stores each row once (script of OPS10) | Cut off during the command: exit 0, exact row count | Adds the rows again. **After a failure: OPS40 to OPS42. Overlapping: OPS46** |
| `table truncate` | Once requested, takes effect | Exit 0 | Exit 0 |
| `table drop`, `drop-index` | Once requested, takes effect | Exit 0 | Exit 1, does not exist |
| `bench load` | A repetition completes it; `bench verify` passes | Exit 0 | Replaces the load |
| `user add --replace` | Takes effect; the password was printed. For `admin`, the password file is then outdated; `--use-cluster-key` repairs it | Leader cut off: exit 0 | Another password |
| `user add-password` | Takes effect; the password was printed | Exit 0 | Exit 1, has 2 passwords |
| `user remove-old-password` | Takes effect | Exit 0 | Exit 0 |
| `user remove` | Takes effect | Exit 0 | Exit 1, does not exist |
| `credentials` | A repetition gives matching files in 25 of 25 trials; a temporary file can remain | Uses no node | Files match. **Concurrent: OPS48** |

Not run: `cluster reconfigure` other than through `resize`, and `cluster start --set`.

## Minor observations, each seen once and without a script

- `import` with generated keys and a full standard output exits with 1 after it has deleted its records, so a repetition duplicates the rows.
- `backup F >> F` exits with 0 and leaves the existing backup F invalid.
