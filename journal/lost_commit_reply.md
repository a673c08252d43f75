# What a client is told when a cluster recovery discards its unanswered commit

## Problem

The SQL power cut tests sometimes reported "read of an aborted write". A block committed, others read
it, and the power failed before its reply. The client library resent it, the recovered partition had no
outcome for it, and the client got `kAborted`, or 40001.

## Options

| Option | Verdict |
|---|---|
| Let the checker accept it | P3 says that no read returns data of an aborted transaction, and 40001 says that nothing was ever written. |
| Hide commits from readers until they are durable | Adds an epoch to every read of a recently written row. P2 allows such commits to be lost. |
| Report an unknown outcome | Chosen. The recovered cluster cannot tell whether the write had executed, so that is all that is known. `get_outcome` then answers `aborted`, as it does for an acknowledged commit of a lost epoch. |

The rule is in the client library, so it covers every refusal that can follow a resend, and the wait for
durability. A later call with the same ID is a query of the outcome and gets the final answer; otherwise
an application that repeats unknown outcomes would never stop.

The gateway had also retried an autocommit statement in this case, so that readers could see two executions
of it. The checker had an exception for that, which is now removed.
