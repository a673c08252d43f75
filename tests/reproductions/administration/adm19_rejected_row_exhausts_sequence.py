"""ADM19: `import` advances a sequence only past the values that it loads.

One row has the key 2147483647 and violates a check, so the import rejects it. Control: that row has
the key 2.
"""

from reproductions.administration.support import Gateway, run_tool, start_cluster, try_statement
from reproductions.common import require, run_reproduction


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute(
            "CREATE TABLE payment (id serial PRIMARY KEY, amount int CHECK (amount > 0))")
        path = directory / "payment.csv"
        path.write_text(f"id,amount\n1,100\n{2 if is_control else 2147483647},0\n")
        require("1 rejected" in run_tool(cluster, "import", "payment", path).stdout,
                "the import did not reject the row")
        result = try_statement(connection, "INSERT INTO payment (amount) VALUES (5) RETURNING id")
    return isinstance(result, list), (
        f"expected that INSERT generates a key, as the highest stored one is 1; got {result}")


run_reproduction(check_promise)
