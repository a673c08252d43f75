# STR14: a promotion on a starved host waits until the clients leave (open, no test)

- **Seen once,** on 96 machines with 4ba51152 and `charging` at 250,000 tx/s ([many_machines.md](../many_machines.md)). All groups refused writes for 93 s. Nothing was lost.
- Node 77, whose host lost a third of its CPU time, was suspended. Its peer was suspended 0.5 s later, and node 77 was promoted with two witnesses.
- The generators' runs ended after 40 s, and they then queried their unknown outcomes. The promotion completed 2 s after they were killed.
- Meanwhile node 77 received 19 to 33 MB/s in 46,000 frames a second, and its control thread was 47% busy. Each witness received 5 to 27 MB/s. An uninvolved node received 0.7 MB/s.
- **Cause:** not traced. `LogFetcher::send_probes` skips a backlogged link, so requests that fill the shared connection to a witness could starve the promotion.
- **Not known:** whether holding refused writes in the client prevents it.
