"""USE21: SET statement_timeout replaces the gateway's --timeout for every statement.

The gateway has `--timeout 1`, and the session a statement_timeout of 60 s. The long epoch interval
stands for a slow disk: it makes each wait for an epoch last over 1 s. Control: `--timeout 60`.
"""

from reproductions.applications.support import (Gateway, connect, is_error, run_statement,
                                                start_cluster)
from reproductions.common import run_reproduction

STATEMENTS = {
    "scan": "SELECT count(*) FROM account",
    "sequence": "INSERT INTO invoice DEFAULT VALUES",
    "staged table": "TRUNCATE account; INSERT INTO account VALUES (1, 1)",
    "durable schema change": "CREATE TABLE tariff (id int PRIMARY KEY)",
    "durable write": "INSERT INTO account VALUES (2, 1)"}


def check_promise(directory, is_control):
    with start_cluster(directory, settings={"durability.epoch_interval": "1s"}) as cluster:
        connection = connect(Gateway(cluster, "--timeout", 60 if is_control else 1))
        connection.execute("CREATE TABLE account (id int PRIMARY KEY, balance int)")
        connection.execute("CREATE TABLE invoice (id serial PRIMARY KEY)")
        connection.execute("SET statement_timeout = '60s'")
        connection.execute("SET tessdb.wait_for_durability = on")
        results = {name: run_statement(connection, sql) for name, sql in STATEMENTS.items()}
        errors = {name: result[:11] for name, result in results.items() if is_error(result)}
        return not errors, f"expected no error in {len(results)} statements, got {errors}"


run_reproduction(check_promise)
