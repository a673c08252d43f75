# TEST10: the monitor trusts a replica that reports an unusable log

- **Found by:** the tester of the test suite (a model).
- **Symptom:** a false report would be invisible to the check of ack sets.
- **Fix:** `UnusableLogCheck` follows the LSNs in the replication messages of a random run. It fails a report if a witness has received every
  record that the replica lacks. The report exempts a node only while a view lists it as lost, and a false one also fails the takeover check (TEST2).
- **Limit:** that check does not count backfilled records, and ends with the first recovery, overflow or damaged disk.
