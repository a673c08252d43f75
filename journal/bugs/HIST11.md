# HIST11: a scan shows the later of two ordered commits without the earlier one

- **Found by:** the history tester (a model).
- **Symptom:** with short packet loss, about 15% of the scans showed a state that never existed.
- **Cause:** a scan is the cut at one epoch, and partitions leave an epoch at different times.
- **Fix:** a partition that has a scan at epoch E holds back the results of later epochs until all partitions have left
  E, and asks them to (`ScanFence`). After 1 s it fails the scan instead. Only servers take part, so earlier clients are
  covered.
- **Twins:** a read or an abort in several partitions could see a write above E and miss a later one in E. One without
  locks is now repeated, and one with locks advances its partitions first.
- **Cost:** only while scans open: once for each epoch, two messages between each worker and each partition, and replies
  wait for that round trip. A worker that stalls at that moment delays the replies of all workers until its failover,
  for at most 1 s. Otherwise one comparison for each reply.
- **Test:** three tests of `ScanTest`. The history checker now orders scans like other reads (TEST24).
