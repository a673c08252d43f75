"""OPS40: a repeated import stores every row of its file, or reports that one is missing.

An import into a table with generated keys fails at its last line. One of its rows is deleted, and
the table has an equal row from an application. `--resume` counts that row as its own, and succeeds
without the deleted one. Control: the application's row has another amount.
"""

from reproductions.administration.support import Gateway, run_tool, start_cluster
from reproductions.common import require, run_reproduction


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE payment (id bigserial PRIMARY KEY, amount int)")
        run_tool(cluster, "import", "payment", "-", input="amount\n10\n20\nbad\n")
        require(connection.execute("DELETE FROM payment WHERE amount = 10").rowcount == 1,
                "the failed import did not store the amount 10")
        other_amount = 11 if is_control else 10
        connection.execute("INSERT INTO payment (amount) VALUES (%s)", [other_amount])
        result = run_tool(cluster, "import", "payment", "-", "--resume",
                          input="amount\n10\n20\n30\n")
        amounts = sorted(amount for amount, in connection.execute("SELECT amount FROM payment"))
    expected_amounts = sorted([10, 20, 30, other_amount])
    return amounts == expected_amounts or "1 of the 2 rows" in result.stderr, (
        f"expected the amounts {expected_amounts} or an error about 1 missing row; got {amounts} "
        f"and exit code {result.returncode}")


run_reproduction(check_promise)
