"""Random schema changes and writes of several sessions must leave every constraint true."""

import concurrent.futures
import contextlib
import random

import psycopg
import pytest

from gateway.sessions import open_connection
from harness.sql_servers import open_gateway

ROUND_COUNT = 10
# For each constraint: how it is added and dropped, and a query of the rows that violate it.
CONSTRAINTS = [
    ("ALTER TABLE line ADD CONSTRAINT covered CHECK (credit >= 0)",
     "ALTER TABLE line DROP CONSTRAINT IF EXISTS covered",
     "SELECT id FROM line WHERE credit < 0"),
    ("ALTER TABLE line ADD CONSTRAINT known FOREIGN KEY (plan_id) REFERENCES plan",
     "ALTER TABLE line DROP CONSTRAINT IF EXISTS known",
     "SELECT l.id FROM line l LEFT JOIN plan p ON p.id = l.plan_id WHERE p.id IS NULL"),
    ("CREATE UNIQUE INDEX active ON line (number) WHERE credit > 0",
     "DROP INDEX IF EXISTS active",
     "SELECT number FROM line WHERE credit > 0 GROUP BY number HAVING count(*) > 1")]
# Violations, conflicts, duplicate constraints, and writes that a foreign key makes unsupported.
EXPECTED_STATES = {"23503", "23505", "23514", "40001", "42710", "42P07", "0A000"}


def try_statement(connection, sql):
    try:
        connection.execute(sql)
        return True
    except psycopg.Error as error:
        assert error.sqlstate in EXPECTED_STATES, f"{sql}: {error}"
        connection.execute("ROLLBACK")
        return False


def write_rows(connection, generator):
    insertion = (f"INSERT INTO line VALUES ({generator.randrange(6)}, {generator.randrange(3)}, "
                 f"{generator.randrange(4)}, {generator.randrange(-1, 6)})")
    try_statement(connection, generator.choice([
        # The second TRUNCATE commits the insertion into the staged table.
        f"BEGIN; TRUNCATE line; {insertion}; TRUNCATE spare; COMMIT",
        insertion, insertion, "DELETE FROM line",
        "INSERT INTO plan VALUES (0), (1), (2) ON CONFLICT DO NOTHING", "TRUNCATE plan",
        f"DELETE FROM plan WHERE id = {generator.randrange(3)}"]))


@pytest.mark.parametrize("seed", range(2))
def test_confirmed_constraints_agree_with_the_rows(gateway, shared_cluster, seed):
    gateway.run_psql("CREATE TABLE plan (id int PRIMARY KEY)", "CREATE TABLE spare (id int)",
                     "CREATE TABLE line (id int PRIMARY KEY, plan_id int, number int, credit int)")

    def toggle_constraint(connection, constraint):
        addition, removal, query = constraint
        for _ in range(ROUND_COUNT):
            if try_statement(connection, addition):
                for _ in range(3):
                    with contextlib.suppress(psycopg.errors.SerializationFailure):
                        assert connection.execute(query).fetchall() == [], addition
            assert try_statement(connection, removal)

    with (open_gateway(shared_cluster) as other, contextlib.ExitStack() as stack,
          concurrent.futures.ThreadPoolExecutor(8) as executor):
        owners = [executor.submit(toggle_constraint, stack.enter_context(open_connection(gateway)),
                                  constraint) for constraint in CONSTRAINTS]

        def write_until_done(connection, generator):
            while not all(owner.done() for owner in owners):
                write_rows(connection, generator)

        writers = [executor.submit(write_until_done, stack.enter_context(open_connection(server)),
                                   random.Random(f"{seed} {index}"))
                   for index, server in enumerate([gateway, other, other])]
        for future in owners + writers:
            future.result()
