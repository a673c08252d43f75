# EXT9: an IPv4 address without a route is preferred to IPv6

- **Found by:** the tester of the platform interfaces (a model).
- **Symptom:** `cluster init` failed with `Network is unreachable` on an IPv6-only host.
- **Cause:** the first IPv4 address of a name was always used.
- **Fix:** an IPv4 address is skipped if the host has no route to it.
- **Cost:** one route lookup for each name lookup.
- **Test:** `test_ipv4_address_without_a_route_is_skipped`. It fails with 0.3.0.
- **Limit:** an address that has a route but does not answer is not followed by the name's next one.
