# Programs that follow references

## Problem

A program could not take a key from a row, and only the home could use another partition's results. Every
`charging` transaction goes from a session or a device to an account, and three of them write a result back. As
optimistic transactions they took three or four requests, and a fleet account made them conflict.

Two requirements pull against each other. The account's row must never be locked across the network, so its partition
must decide. But the transaction's ID must name a partition before the first send, and the client does not know the
account.

## Who executes what

| Option | Result |
|---|---|
| Each partition evaluates its own operations, in several visits under locks | Not built: session, account, session locks the account for the second visit |
| A participant evaluates its remaining operations when the decision arrives | Not built: a constraint could fail after the commit point |
| Keys are predicted as hints; participants evaluate what they can and ship rows for the rest | Not built: two kinds of operation in one overlay, and a wrong prediction restarts the attempt |
| One partition executes everything on locked copies, and runs again when it lacks a row | Chosen |

The chosen executor needs no dependency analysis. A missing result is an evaluation error; once a row is missing, every
error only marks its operation as unknown, and the execution goes on to name more rows. Unique keys become ordinary
reads and writes of their hidden tables. It can run every program, which the reference model test uses: the same 4,000
random transactions run through both executors.

Loops are unrolled by the builder, with a guard for each iteration. Each iteration's results then have an operation
index, and the interpreter has no jumps.

## Who decides

| Option | Hops of `update_session` | Result |
|---|---|---|
| The client looks the account up first and sends to its partition | 10, or 8 with a cached hint | Not built: two requests, and a session's next update often reaches another client |
| The session's partition coordinates and locks the account | 8 | Not built: a locked row takes about 1,600 writes a second |
| The ID's home changes to the account's partition on the server | 7 | Wrong: a resend after the reference has changed executes twice |
| The session's partition prepares without a log record | 5 | Not built: its successor would have to ask every partition before it serves |
| The session's partition prepares, locks the ID and hands off | 8 | Chosen |

A handoff needs two packets between the primaries, one fewer than an ordinary commit. For `start_session`, which has three
partitions, the home asks the third one to prepare at once and to send its vote to the decider. That takes 9 hops instead
of the 12 that fetching from the decider would take, and the decider must keep votes that overtake their handoff.

I first planned tombstones for attempts that were aborted before their handoff arrived. They have no bound within a term.
Numbering an attempt by the home's log position turns them into one watermark for each home, which also rejects
duplicates. `models/handoff.pml` fails without either use of it.

## Reads

`get_balance` reads a cold device and a hot account. Validating the remote row, as other reads do, would fail on a fleet
account most of the time and then lock it. So the read is serialized at the last fetch, and it is the home's rows that must
be unchanged. The participant votes twice, at once with the rows and again under the reply rule, so that both partitions'
replicas confirm in parallel: 6 hops instead of 8.

[multi_partition_commit.md](multi_partition_commit.md) cuts these hop counts further.
