# MEMB200: 24 nodes on one core take over 20 s to return after a split

- **Found by:** CI, in `test_24_nodes_on_one_core_reconnect_after_a_split`. A remainder of [MEMB91](MEMB91.md).
- **Symptom:** the return took 11.7 to 23.5 s in five runs on a busy host. Half of the core's time was in `libcrypto`.
- **Causes:**
  - The host's OpenSSL configuration lists P-384 as its first group. OpenSSL 3.0 needs 1.5 ms for each of a handshake's four operations on it, and 0.05 ms on X25519.
  - `status` gave up after 1 s although replies were still arriving. It reported running nodes as `down`, and each repetition began 25 new handshakes.
- **Fix:** the side that dials offers X25519 first. The other side keeps its host's list, and can demand any other group.
  The first version offered only four, so a tester (a model) found that hosts limited to X448 or ffdhe3072 could not connect.
  A late status extends the wait for the others to twice its delay, up to 4 s.
- **Result:** 4.3 to 9.5 s in 13 runs on the same host, three of them with a busy loop on the core. Ten of them lacked the second fix.
- **Limit:** the idle traffic of 25 processes nearly fills that core. With half of it, the last view took 23 s. The heartbeats then rise from 1,800 to 9,000 per second,
  from periodic probes, changed reports and loss sampling in similar shares. None of them was changed.
- **Cost:** the host's list of groups no longer applies to outgoing connections, unless its provider lacks one of the groups.
- **Tests:** `tests/fault/test_reconnection.py`. The first test fails without the fix only on a slow host with such a configuration.
  `test_status_waits_longer_while_processes_answer_late` fails without the second fix.
  `test_cluster_starts_on_host_with_one_tls_group` fails with the list of four groups.
