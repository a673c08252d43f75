# GW170: function calls in transaction blocks failed to commit

- **Found by:** the cases with blocks of `benchmarks.functions`, with 64 connections and no retries. Three transactions failed in 2 s, and none on PostgreSQL.
- **Cause:** only `FOR UPDATE` locked a row. `reserve` read a bundle and updated it, `terminate` updated it before that block's commit, and the commit validated the read.
  PostgreSQL locks each written row, and at read committed it validates nothing.
- **Fix, part 1** (`write_locks.cpp`): a block locks a written row if a result depends on it: `RETURNING`, a condition, `DELETE`, `ON CONFLICT DO NOTHING`, a read earlier in the same
  statement, or a later read. `SET n = n + 1` alone still takes no lock. Earlier writes are locked first, so the order is PostgreSQL's.
- **Fix, part 2** (`block_repetition.cpp`): locks do not cover a row that a function only reads. After a conflict the gateway runs the block's statements again, with the same values
  of sequences, and continues if all rows, counts and notices are equal byte for byte. That is still serializable.
- **Not chosen:** read committed without validation, which would narrow a guarantee; and a lock for every write, which would serialize TPC-B's branches.
- **What went wrong:**
  - The conflict that a new lock uncovers first counted as contention. The session then took shared leases, and waited for the gateway's lock, whose owner waited for those leases.
    200 blocks took 54 s instead of 0.4 s. Such a conflict no longer counts, and an owner of shared leases skips the gateway's lock.
  - A commit took the gateway's locks of its blind writes in the order of their hashes, which can deadlock with a block that locks them in another order. It now holds none while it waits.
- **Cost:** a request for each lock, unless the transaction has only that row; and for a call that runs as a program, a second dry run. Blocks with `WHERE balance >= $1` on one account take turns, as in PostgreSQL.
- **Still 40001:** if the client has received a value from a plain read, and it changes before the commit.
- **Tests:** `test_block_conflicts.py`.
