# The load generator

The generator shares the machine with 24 nodes, so about 6 cores must produce and check 3 million
transactions per second. All figures here come from a 32-core machine that was also busy with other
work (load average 20 to 40). They show proportions, not results.

## Checking answers and the ledger without per-row memory

| Option | Judgement |
|---|---|
| An array of amounts for each subscriber | Not built: a cache miss for each write, 1 GB at 40 million subscribers, and no way to combine processes |
| Totals only | Not built: a lost or repeated transfer leaves the totals unchanged |
| A linear checksum: amount × hash(subscriber, account), modulo 2^64 | Chosen. 8 bytes for each thread, and the checksums of threads and processes add up. It cannot name the wrong row |

Keys and checkable columns are functions of the subscriber index, and a profile carries its own
checksum. `generator_benchmark` gives 90 ns to draw and record a request, 75 ns to check `route_call`
and 235 ns to check `get_profile`: about 150 ns for each transaction of the mix.

The subscribers without credit are chosen by popularity rank, not at random. The busiest key has 3% of
the traffic at Zipf 0.9, so a random choice would sometimes exceed the 2% of insufficient balances by
itself. For that reason the permutation from ranks to keys is fixed and does not depend on the seed.
One run with 100,000 subscribers had 295 insufficient balances in 36,103 debits (0.8%).

## Waiting for replies or sleeping until the next batch

The guess was that waking for each reply makes the generator expensive, and that one poll for each batch
would be cheaper. It was wrong. 24 nodes, 2 million subscribers, 250,000 tx/s, 2 threads, two 3 s runs:

| Between batches | Batch interval | p50 ms | p99 ms | Generator cores |
|---|---|---|---|---|
| Wait in epoll | 100 µs | 6.08, 1.62 | 107.5, 6.2 | 1.58, 1.94 |
| Sleep | 100 µs | 1.81, 1.69 | 8.6, 7.5 | 1.85, 1.93 |
| Wait in epoll | 300 µs | 1.46, 1.84 | 6.2, 9.0 | 1.94, 1.91 |
| Sleep | 300 µs | 1.64, 2.06 | 6.2, 8.4 | 1.93, 1.88 |

The threads were never idle in either mode, while 6 threads produced four times the rate with 5.0 cores.
So the cost follows the number of batches times the number of nodes, rather than the rate. Waiting in
epoll stays, because it measures a reply when it arrives.

Not tried: giving each thread the keys of a few nodes. It would divide the system calls by the thread
count, but applications rarely have that affinity.

## Overload

A thread starts at most 1,024 transactions between two polls and keeps at most 262,144 pending. It drops
an arrival, as an error, if it is at that limit or has already used half of the arrival's timeout. So
memory and run time are bounded at any offered rate, and no arrival is left out of the statistics.

## 1,000 clients

`benchmarks.many_clients --nodes 4 --workers 4 --subscribers 300000 --duration 8 --runs 1 --set security.tls_on_loopback=true` on 32 vCPUs of an AMD EPYC, without a profile, three runs. The generator had 8 threads.

| `telco`, 250,000 tx/s | 8 clients | 1,000 clients | 8, while 1,000 connect in 1.3 s |
|---|---|---|---|
| Node CPU for each offered transaction, µs | 65.1 to 65.2 | 65.6 to 65.7 | |
| p99, ms | 1.8 to 2.1 | 2,359 to 2,506, all of it send delay | 5.7 to 6.2 |
| Errors; suspensions | 0 | 0, 133,668 and 150,781 | 0; 0 |

The generator was the limit: a transaction of a small client costs it 35 to 45 µs, half of it in the kernel. It now takes up to 7/8 of the CPUs that the nodes leave, which has not been measured. The nodes' CPU time says little, because their 16 workers
fill their cores at either count, also without polling.
