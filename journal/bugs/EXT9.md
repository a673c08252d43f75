# EXT9: an IPv4 address without a route is preferred to IPv6

- **Found by:** the tester of the platform interfaces (a model).
- **Symptom:** `cluster init` failed with `Network is unreachable` on an IPv6-only host.
- **Cause:** the first IPv4 address of a name was always used.
- **Fix:** addresses without a route are skipped, and a connection tries the others in turn. It starts with the one at
  which the peer last answered. Without one, it reports a refusal only if all refuse.
- **Cost:** one route lookup for each address of a name, and `connect_timeout` for each silent address.
- **Test:** `test_ipv4_address_without_a_route_is_skipped`. It fails with 0.3.0.
  `test_next_address_is_tried_after_a_refusal` fails with 8b086cf. `AddressSelectorTest` covers the reported errors.
