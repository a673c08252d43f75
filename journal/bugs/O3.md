# O3: a suspended primary kept its lease after a promotion (fixed)

- **Found by:** the review of the code's structure (a model), by reading. A library that shifts `CLOCK_MONOTONIC` then showed it on real processes.
- **Symptom:** the former primary acknowledged a write after its hosts resumed.
- **Cause:** all time of a node came from `CLOCK_MONOTONIC`, which stops while the host is suspended.
- **Fix:** nodes and arbitrators read `CLOCK_BOOTTIME`, so a suspension is a pause for every lease and timeout. It is shifted to equal the monotonic clock at the start.
  Two waits that passed such a time to the standard library now pass a duration. Clients keep the monotonic clock, which is part of their interface, and the observer only waits longer with it.
- **Why a limit stays:** a hypervisor that stops all clocks leaves no local sign of the pause. The wall clock is stepped only later, after the write.
  Asking the standby before each commit would break the promise that it stops none.
- **Cost:** none; both clocks are read without a system call.
- **Test:** the script of O3.
