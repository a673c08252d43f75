"""KB16: as in PostgreSQL, NOWAIT and SKIP LOCKED treat a row of an uncommitted UPDATE as locked.

A worker claims job 1 with an UPDATE in a block. Another worker gets that job too, with both
clauses. Control: the first worker locks the row with FOR UPDATE before its UPDATE.
"""

from reproductions.common import run_reproduction, start_cluster
from reproductions.transactions.support import Gateway


def check_promise(directory, is_control):
    with start_cluster(directory, node_count=2) as cluster:
        gateway = Gateway(cluster)
        owner, competitor = gateway.connect(), gateway.connect()
        owner.execute("CREATE TABLE job (id int PRIMARY KEY, worker int)",
                      "INSERT INTO job (id) VALUES (1), (2)", "BEGIN")
        if is_control:
            owner.execute("SELECT * FROM job WHERE id = 1 FOR UPDATE")
        owner.execute("UPDATE job SET worker = 1 WHERE id = 1")
        results = []
        for query in ("SELECT id FROM job WHERE id = 1 FOR UPDATE NOWAIT",
                      "SELECT id FROM job ORDER BY id FOR UPDATE SKIP LOCKED"):
            competitor.execute("BEGIN")
            answer = competitor.attempt(query)
            results.append(answer.sqlstate or answer.rows)
            competitor.execute("ROLLBACK")
    expected_results = ["55P03", [("2",)]]
    return results == expected_results, f"expected {expected_results}, got {results}"


run_reproduction(check_promise)
