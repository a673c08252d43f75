"""ACL06: a restricted user can use only its grants (PRIV1).

The user has only EXECUTE on a function that accesses no table, and uses only SQL. It calls
tessdb_outcome for the IDs beside its own. Then another user's next transactions with an ID, and its
INSERT of 3,000 rows, fail without a competitor. Control: it makes no such calls.
"""

import concurrent.futures

from reproductions.access.support import Gateway, add_user, list_adjacent_ids
from reproductions.common import run_reproduction, start_cluster


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        proxy, billing = add_user(cluster, "proxy"), add_user(cluster, "billing", "write")
        gateway = Gateway(cluster)
        gateway.connect().execute(
            "CREATE TABLE invoice (id int PRIMARY KEY)",
            "CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'",
            "GRANT EXECUTE ON FUNCTION get_one TO proxy")
        ids = list_adjacent_ids(gateway.connect(proxy), 6)

        def query_outcomes(offset):
            connection = gateway.connect(proxy)
            for transaction_id in ids[offset::12]:
                connection.attempt(f"SELECT tessdb_outcome('{transaction_id}')")

        with concurrent.futures.ThreadPoolExecutor(12) as executor:
            list(executor.map(query_outcomes, range(0 if is_control else 12)))
        connection = gateway.connect(billing)
        answers = [connection.attempt("INSERT INTO invoice SELECT generate_series(1, 3000)")]
        for key in range(5001, 5005):
            connection.execute("BEGIN", "SELECT tessdb_transaction_id()",
                               f"INSERT INTO invoice VALUES ({key})")
            answers.append(connection.attempt("COMMIT"))
    errors = [str(answer) for answer in answers if not answer.is_ok]
    return not errors, f"expected 0 of 5 transactions to fail, got {len(errors)}: {set(errors)}"


run_reproduction(check_promise)
