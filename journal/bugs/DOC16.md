# DOC16: the documents contradict each other or the product

- **Found by:** the author of the list of promises (a model).
- **Symptom:** 22 pairs of statements disagreed.
- **Fix:** each pair was checked against the documents and, where they differed, the code. Nothing was measured again.
- **Cost and test:** none; the bugs below have their own.

| Pair | Subject | Resolution |
|---|---|---|
| CON1 | Errors after one fault | The promise stays. The recorded run that breaks it is DOC5 |
| CON2 | The last node of a group stops | DOC1. P1 links to the cases in which the group cannot go offline |
| CON3 | Limits of P1 | DISK5 is fixed, and the guarantees link to the known issues |
| CON4 | Timeouts | The membership page names the 3 s of P5 as the exception |
| CON5 | Final epochs | P2 names the declaration that gives up durable epochs; see OPS3 and OPS44 |
| CON6 | A restarted rack | The guarantees name the arbitrator that a small cluster also needs |
| CON7 | Failing disks | DISK6 is fixed |
| CON8 | Memory share | RES14 |
| CON9 | Overload | The promise stays. The recorded run that breaks it overloaded one shared disk; see RES15 and DOC5 |
| CON10 | Stalled partitions | DISK7 and MEMB20 are fixed. The guarantees name the case in which the durable epoch stops |
| CON11 | Repeated imports | OPS10 is fixed |
| CON12 | Retained results | The client page names the memory limit, without which one client could fill a node |
| CON13 | Unknown outcomes | The list of causes includes an offline group |
| CON14 | `kAborted` | Its comment matches the code |
| CON15 | Blind updates | They never conflict over values. Serializability needs the validation of their row counts and unique keys |
| CON16 | Differences from PostgreSQL | The list includes locks and staged tables; GW13 is fixed |
| CON17 | State of a gateway | GW18 is fixed, and the SQL page names the locks |
| CON18 | Planned switches | OPS11. A backup starts again |
| CON19 | `drain` and backups | All pages say that it waits; OPS12 is fixed |
| CON20 | Decimal digits | The limits page names `kOverflow` in that row |
| CON21 | Size of a transaction | 16 MiB is the benchmark's own bound |
| CON22 | Memory limit | It applies to a worker, like its alerts |
