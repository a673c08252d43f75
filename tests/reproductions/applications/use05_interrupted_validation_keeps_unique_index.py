"""USE5: a partial unique index never exists over duplicates, also if its gateway restarts.

The table has one duplicate, so the statement must fail. Its gateway is killed while it validates
the rows, and the migration repeats it with IF NOT EXISTS on another gateway. Control: no kill.
"""

from reproductions.applications.support import (Gateway, connect, is_error, is_violation,
                                                kill_gateway_during_validation, run_statement,
                                                start_cluster)
from reproductions.common import run_reproduction

DEFINITION = "CREATE UNIQUE INDEX IF NOT EXISTS one_open_call ON call (account_id) WHERE is_open"


def check_promise(directory, is_control):
    with start_cluster(directory) as cluster:
        first, second = Gateway(cluster), Gateway(cluster)
        connection = connect(second)
        connection.execute("CREATE TABLE call (id int PRIMARY KEY, account_id int, is_open bool)")
        for offset in range(0, 400_000, 100_000):
            connection.execute(f"INSERT INTO call SELECT id, id, true "
                               f"FROM generate_series({offset + 1}, {offset + 100_000}) id")
        connection.execute("INSERT INTO call VALUES (0, 400000, true)")
        if is_control:
            print(run_statement(connect(first), DEFINITION))
        else:
            kill_gateway_during_validation(
                first, DEFINITION,
                lambda: is_violation(connection, "INSERT INTO call VALUES (-1, 5, true)"))
        result = run_statement(connection, DEFINITION)
        [(count, )
         ] = connection.execute("SELECT count(*) FROM call WHERE account_id = 400000 AND is_open")
        return is_error(result), (f"the repeated CREATE UNIQUE INDEX over {count} equal keys: "
                                  f"expected an error; got {result}")


run_reproduction(check_promise)
