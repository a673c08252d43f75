# Privileges, audit records and the login throttle

## Problem

A SIP proxy's user needed the role `write` to reserve credit, and could then change any balance. The log named `gateway` for every SQL user, and one client could try 30 passwords a second.

## Where privileges are stored

| Option | For | Against |
|---|---|---|
| The catalog | `DROP` removes them, and they are in backups | A worker that forwards a request loses the user, so the first worker must check it, and that one may have no current catalog. Users are not in the catalog |
| **The user's record (chosen)** | It already reaches nodes, gateways and the standby, with a lease | By name only. A gateway must be allowed to change that part of a user, and one of 0.4.0 cannot parse it |

A worker looks at privileges only after the role has proved too low, so other users pay nothing. It derives a program's needs once from the table names in its encoding, without a catalog.

## Functions

Functions run in the gateway, so the nodes cannot check `EXECUTE`. A compiled program does not record which statements belong to a `SECURITY DEFINER` function. It runs only if the caller may
run all of them, or if the outermost function is such a one; otherwise the interpreter decides statement by statement. So a restricted user's insertion with a foreign key takes the slower path.

`SECURITY DEFINER` had no effect, and dumps contain it. Giving it effect for every `read` user would have let those write, so it needs an explicit grant.

## The throttle

Delaying the answers would spare a client with the right password, but needs timers in the handshake and a queue, because attempts can run in parallel. The throttle refuses instead, right
passwords too, since it would otherwise still answer each guess. Its key is the host and the user, so that one host cannot lock a user out elsewhere.
