# Commands that delete, overwrite or stop

Results with 4 nodes, mostly from one run each. An unreachable node has its packets dropped, unless the cell says otherwise. Models tested
them on c2b5e71, and the rows with * on 59b02e9. A bold ID is a bug that these runs found; its file in `bugs/` has the fix.

| Command | Ctrl-C | Unreachable node | Twice in a row |
|---|---|---|---|
| `cluster stop` | Once requested, the stop completes; all rows kept | Clean stop, exit 1, names the node. Killed node of this host: exit 0. **Rejecting firewall: OPS47, OPS73, OPS74** | Exit 0, "stopped 0 processes". Concurrent: both exit 0 |
| `cluster stop --force` * | Without a quorum, while it waits for a clean stop: no process ends. Otherwise the stop completes. All rows kept | Exit 0 with warnings; the node keeps running (c2b5e71) | From another host: exit 0 with warnings, and exit 1 without `--force` |
| `cluster reconfigure` * | The retirement completes; all rows kept | A retiring, remaining or new node: exit 1 at the timeout, names it. A repetition after the heal completes; all rows kept. **Arbitrator: OPS78** | Exit 0, no change |
| `cluster start --set` * | The file is valid after 25 of 25 signals, at 0 to 24 ms | Paused node: exit 1 at the timeout, names it | Exit 0, the same file |
| `cluster init` of an existing cluster * | Not run: it is refused at once | Exit 1, all rows kept | Exit 1, all rows kept |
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

`backup F >> F` destroyed the backup F (**OPS77**).

## The runbook

One run each on 59b02e9, in network namespaces, with TLS and a changed admin password. Each ended with service and all 5,000 rows.

| Procedure | Variants |
|---|---|
| The first six rows of "When the cluster waits" | Starting the absent processes with their disks, and the printed declaration |
| An offline group | Starting the node that stopped first |
| Replacing a host or the arbitrator | After a drain and after a kill, at the same address. A running load had no error |
| Renewing the host certificates, and replacing a lost admin password | |

On 5e3ba50, with TLS on loopback and a changed admin password, these also lost no row: starting a whole group, putting a current data
directory back, freeing a last replica's disk, raising the memory limit with a rolling restart, and starting a gateway with a new password.

On 740ca41, with TLS, a changed admin password and load, the tester of the operator's tools (a model) ran every row of "When the cluster waits" but
"No node of some group runs", on 2 and on 4 nodes. It also replaced the certificate authority and the cluster key, changed the worker counts, and upgraded from each
release. That found [OPS150](bugs/OPS150.md).

Not run: the procedure for clocks, and the alerts on certificates, old prepares and connections.
