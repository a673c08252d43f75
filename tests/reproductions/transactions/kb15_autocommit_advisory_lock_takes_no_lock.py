"""KB15: as in PostgreSQL, pg_advisory_xact_lock waits for the transaction that holds its key.

A block holds a lock. Another session requests the same lock in autocommit mode,
with a lock_timeout. The call succeeds at once. Control: the call is in a block.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2) as cluster:
        gateway = Gateway(cluster)
        holder, caller = gateway.connect(), gateway.connect()
        holder.execute("BEGIN", "SELECT pg_advisory_xact_lock(7)")
        caller.execute("SET lock_timeout = 200", *(["BEGIN"] if is_control else []))
        answer = caller.attempt("SELECT pg_advisory_xact_lock(7)")
    return answer.sqlstate == "55P03", f"expected 55P03, got {answer}"


run_reproduction(check_promise)
