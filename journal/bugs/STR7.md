# STR7: reconnecting TLS clients get healthy nodes suspended

- **Found by:** the tester of slow faults (a model).
- **Symptom:** 2,000 clients reconnected to two nodes, and nodes were suspended.
- **Cause:** one loop served all handshakes in their order of arrival, so those of nodes waited behind those of clients.
- **Fix:** the handshakes of nodes pass those of clients.
- **Result:** no suspension in one run of the tester's script. The clients had errors for 2.5 s.
- **Test:** `ConnectionLimitsTest.HandshakeOfANodePassesThoseOfClients`.
