# RES16: a node with 1% packet loss keeps stalling its group

- **Found by:** the limits tester (a model).
- **Symptom:** 11 of 30 seconds have a latency above 150 ms, and the healthy peer is suspended.
- **Cause:** the diagnosis counted only late replies to ten probes a second. At 1% few probes are lost, and other traffic
  repairs most of those at once. The diagnosis also ended after any 10 s without evidence.
- **Fix:** each reply carries TCP's count of lost packets. A loss starts 100 probes a second to three peers, and three separate
  losses on a path are evidence. Only paths that have answered 500 probes and 10 s without a loss end the diagnosis.
- **Twins:** the number of required paths followed the highest node ID at the start, not the processes of the view.
- **Figures:** one run each on a busy machine, with 2 to 24 nodes. The diagnosis took 1.2 to 2.6 s at 1%, 3 to 8 s at 0.3%, and
  0.7 to 5.3 s at 30%. No lossy node returned during 40 s of loss.
- **Failed attempt:** the first version counted only the current connection, and kept probing a path with late replies. At 30%
  it needed 20 s or diagnosed nothing.
- **Heavy loss:** timely replies, which separate the events, are rare at 30%, so the simulator needed up to 10.3 s. A series of
  three losses on a path now counts too. In 40 seeds, the diagnosis came within 3.9 s of the cluster's start.
- **Limit:** requests stall until the diagnosis. With one group and 30% loss, they can also fail in the first second, as before.
- **Repeated splits:** ten of 100 ms, 3 s apart, or of 300 ms, 1.3 s apart, are diagnosed as loss, as on 8b086cf.
- **Cost:** one `getsockopt` for each heartbeat of a control thread, and 300 probes a second for 3 s after a loss or a split.
  After a split of 24 nodes, that took 1.4 cores in all for about 4 s, on an `-O1` build.
- **Test:** `NodeWithQuicklyRepairedLossesStaysOut`, which fails without the fix, and `LossDetectorTest`.
  `test_lossy_node_stays_out_until_its_link_is_good` has a case with 1% and two nodes, which 8b086cf can pass by chance.
