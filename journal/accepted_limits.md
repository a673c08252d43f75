# Why the stated limits of the guarantees have no fix

Each row names two runs that no process can tell apart, or a resource that is finite. The linked files have the attempts.

| Limit | Why no fix exists |
|---|---|
| A node that has missed more log than its witnesses keep counts as lost (KB3, NAR7) | The log of an absence grows without a bound, and disks do not. The witness must drop records or stop the commits, and the brief says that calls keep routing. See [witness_disk_space](witness_disk_space.md) |
| Every machine that held a commit has lost it ([MEMB6](bugs/MEMB6.md), [MEMB62](bugs/MEMB62.md), [MEMB133](bugs/MEMB133.md), [MEMB151](bugs/MEMB151.md), [HIST10](bugs/HIST10.md), KB4) | No copy is left. More copies before each reply only raise the number of machines, and a sync before it gives up the commit in memory that the brief asks for. For KB4, the witnesses had the only log of an offline group until its holders copied it |
| A declaration gives up commits, and makes epochs `unknown` (KB5, [OPS3](bugs/OPS3.md), [OPS44](bugs/OPS44.md), NAR1, NAR3) | The remaining processes have the same state whether or not the declared ones served. They can neither have those commits nor know their epochs and outcomes. See [history_forks](history_forks.md) |
| A declaration names a process that runs (KB14) | A process that is cut off looks like one that has stopped. The command exists to replace that missing knowledge by the operator's |
| A promotion discards commits that are not protected (KB6) | They never left the lost site. Replying only after protection would let a standby stop commits. An application can wait for it |
| A forced promotion can leave two primaries (KB7) | A primary that keeps its quorum and hears nothing from the other site cannot tell a lost standby from a promoted one, and must go on in the first case. [Automatic failover](automatic_failover.md) gives that up for a third site |
| The cluster waits where the absent side may have served ([DISK8](bugs/DISK8.md), KB33) | The processes that have returned have the same state if the others are only cut off and serve. Starting would break P5. See [orderly_exit](orderly_exit.md) |

[MEMB182](bugs/MEMB182.md) has no such proof. It follows from the quorum rule, and another rule was not tried.
