# TEST18: files are never damaged under a running node

- **Found by:** the reviewer of the tests (a model).
- **Symptom:** DISK3, EXT13, DISK4, DISK10 and DISK12 passed the simulator.
- **Fix:** the fault `corrupt_file_of_running_node`, after which no other disk is damaged. One seed of eight requires a durable write
  while one disk fails or is full. Half of those also recover from a power loss with that disk.
- **Test:** seeds 1 to 1,000 of the simulator.
