# DRV13: a connection whose stack cannot be mapped aborts the gateway

- **Found by:** the driver tester (a model).
- **Symptom:** `std::bad_alloc` ended all sessions.
- **Cause:** the session was constructed outside any handler.
- **Fix:** that connection gets 53200, also if less than 64 MiB of address space would remain. A fiber that has not
  started can be destroyed.
- **Twins:** `std::bad_alloc` within a session ends it with 53200.
- **Cost:** one temporary mapping for each connection.
- **Test:** `test_connection_without_address_space_is_refused`, which fails with 0.3.0.
