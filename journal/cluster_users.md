# Users, and who may be a node

## Users in the cluster

In 0.1.0 each host had a `users` file. A removal on one host left the user valid elsewhere, a file that was
empty for a second closed every session, and gateways logged in as `admin`.

| Option | Why not, or why |
|---|---|
| A system table | A process must check logins before it has restored a partition, and the arbitrator has none. It would need a second copy on disk anyway, and the table must be hidden from readers |
| A field of the view | Durable and ordered for free, but every failover would carry all verifiers through Paxos, and clients receive the view |
| **A replicated map with a version for each name** | Merging is commutative, so absent nodes and gateways catch up from any peer. It needs no change in membership, and one small file |

A change first reads all live nodes, so its version exceeds every completed one, and then writes to all of them.
The node that runs it applies it last. Otherwise `user add admin --replace` would close its own connection before
the reply.

Importing each host's `users` file as version 0 was rejected on paper: `tessdb credentials` on a new host would
create another `admin` of the same version, which could win. Only the leader imports, and only if no live node has
users.

A SCRAM server sends the salt before it knows which password the client has. So the second password of a user
reuses the salt of the first.

The simulator does not cover this protocol; `tests/integration/test_users.py` does.

## Clones

A copy of a node that listened on another address displaced the original: the test on 0.1.0 logs 22 views.

| Option | Why not, or why |
|---|---|
| Compare the source address | Wrong behind NAT, and blind on one host |
| The new process dials its own address | Misses an original that is down or cut off at that moment |
| **Dial back, and keep that connection** | One more handshake for each pair of incarnations |

The first design recorded the incarnation after the Welcome. Two new processes would then refuse each other
forever, so it is recorded at the Challenge.

## Names

The resolver returned its old address and refreshed it for the next call, so a client that had been idle dialed
every node at an outdated address and took the mismatches for rejections. A dial now waits up to 20 ms for a lookup,
and a wrong host is a transient failure.

The lookups first used c-ares, to avoid threads. That was wrong: it is a second interpretation of `resolv.conf`, and a
node's listener used glibc's. c-ares 1.18.1 fails with the `search .` of systemd-resolved, waited 5 s for a first name
server whose port is closed, and ignores NSS modules. Each lookup now calls `getaddrinfo` on its own thread.
`getaddrinfo_a` or one resolver thread would queue all names behind a slow one.

That alone failed with a first name server that drops packets, because glibc then takes 5 s for each lookup too:
`status` reported all nodes as down after 1 s, and a node was excluded because its worker had to repeat a lookup that
its control thread had finished. So the threads of a process share their last known addresses, and a client resolves
its hosts in parallel before its timeouts start. It waits for only half of them, so that one slow name delays nothing.
