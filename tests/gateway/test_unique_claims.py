"""Transactions are serializable, with UNIQUE checked after each statement."""

import itertools
import random

import psycopg
import pytest

from differential_seeds import list_seeds, report_seed
from gateway.comparison import execute_statement

pytestmark = pytest.mark.sanitizer

JOB_TABLE = ("CREATE TABLE job (queue int, id int, name text UNIQUE, code int UNIQUE, "
             "PRIMARY KEY (queue, id))| WITH (partition_key = 'queue')")
RESET_JOBS = ("DELETE FROM job WHERE queue IN (1, 2, 3, 4); "
              "INSERT INTO job VALUES (1, 1, 'a', 1), (2, 2, 'b', 2)")
LIST_JOBS = "SELECT * FROM job WHERE queue IN (1, 2, 3, 4)"


def test_released_claim_conflicts_with_a_committed_one(compare, connect):
    compare.create_tables(JOB_TABLE)
    first, second = connect(), connect()
    claims = ["UPDATE job SET name = 'x' WHERE queue = 2",
              "DELETE FROM job WHERE code = 2; INSERT INTO job VALUES (2, 2, 'x', 2)",
              "INSERT INTO job VALUES (2, 2, 'x') ON CONFLICT (queue, id) DO UPDATE SET name = 'x'"]
    releases = ["DELETE FROM job WHERE queue = 2 AND id = 2", "DELETE FROM job WHERE queue = 2",
                "DELETE FROM job WHERE code = 2", "UPDATE job SET name = NULL WHERE queue = 2",
                "INSERT INTO job VALUES (2, 2) ON CONFLICT (queue, id) DO UPDATE SET name = 'y'",
                # These remove the value from the row of the other transaction.
                "DELETE FROM job WHERE queue = 1", "UPDATE job SET name = 'y' WHERE queue = 1"]
    for claim, release, is_released_early in itertools.product(claims, releases, (False, True)):
        first.execute(RESET_JOBS)
        second.execute(f"BEGIN; {claim}; {release if is_released_early else ''}")
        first.execute("UPDATE job SET name = 'x' WHERE queue = 1")
        result = execute_statement(second, f"{'' if is_released_early else release}; COMMIT")
        assert result["sqlstate"] == b"40001", (claim, release, is_released_early)
        second.execute("ROLLBACK")


def generate_write(generator):
    key, name = generator.randint(1, 4), generator.choice("abx")
    condition = generator.choice([f"queue = {key}", f"queue = {key} AND id = {key}",
                                  f"code = {key}", f"name = '{generator.choice('abx')}'"])
    insertion = f"INSERT INTO job VALUES ({key}, {key}, '{name}', {key})"
    return generator.choice([
        insertion, f"{insertion} ON CONFLICT (queue, id) DO UPDATE SET name = excluded.name",
        f"UPDATE job SET name = '{name}' WHERE {condition}",
        f"UPDATE job SET name = NULL WHERE {condition}", f"DELETE FROM job WHERE {condition}"])


@pytest.mark.parametrize("seed", list_seeds(1))
def test_concurrent_claims_match_postgres_in_commit_order(compare, connect, seed):
    compare.create_tables(JOB_TABLE)
    postgres, connection = compare.connections[0], connect()
    generator = random.Random(seed)
    commit_count = 0
    with report_seed(seed):
        for _ in range(400):
            compare(RESET_JOBS)
            statements = ["BEGIN", *(generate_write(generator) for _ in range(3)), "COMMIT"]
            interruption_index = generator.randint(2, 4)
            results = []
            for index, sql in enumerate(statements):
                if index == interruption_index:
                    compare(generate_write(generator), generate_write(generator))
                results.append(execute_statement(connection, sql))
            if results[-1]["tag"] == b"COMMIT":
                commit_count += 1
                expected = [execute_statement(postgres, sql) for sql in statements]
                assert results == expected, statements
            compare(LIST_JOBS)
    assert commit_count > 100


@pytest.mark.parametrize("earlier_count", [0, 40])
@pytest.mark.parametrize("observation", ["SELECT * FROM account WHERE id = 3",
                                         "INSERT INTO account VALUES (3)"])
@pytest.mark.parametrize("statement", ["INSERT INTO account VALUES (2)",
                                       "INSERT INTO account VALUES (4, '+2')",
                                       "SELECT * FROM account WHERE id = 2"])
def test_insert_never_shows_half_of_a_commit(connection, connect, earlier_count, observation,
                                             statement):
    connection.execute("BEGIN")
    for key in range(100, 100 + earlier_count):
        connection.execute(f"INSERT INTO account VALUES ({key}, '{key}')")
    connection.execute(observation)
    connect().execute("INSERT INTO account VALUES (3); DELETE FROM account WHERE id = 2")
    with pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute(statement)


def test_blind_updates_of_different_unique_keys_do_not_conflict(compare, connect):
    compare.create_tables(JOB_TABLE)
    first, second = connect(), connect()
    first.execute(RESET_JOBS)
    first.execute("BEGIN; UPDATE job SET name = 'x' WHERE queue = 1 AND id = 1")
    second.execute("UPDATE job SET code = 9 WHERE queue = 1 AND id = 1")
    first.execute("COMMIT")
    assert first.execute("SELECT name, code FROM job WHERE queue = 1").fetchall() == [("x", 9)]


def test_writes_by_a_unique_key_need_a_linear_number_of_keys(compare):
    rows = ", ".join(f"({key}, {key}, {key})" for key in range(270))
    upsert = f"INSERT INTO sim VALUES {rows} ON CONFLICT (imsi) DO UPDATE SET msisdn = -sim.msisdn"
    compare("CREATE TABLE sim (id int PRIMARY KEY, imsi int UNIQUE, msisdn int UNIQUE)", upsert,
            "BEGIN", *(f"UPDATE sim SET msisdn = {1000 + key} WHERE imsi = {key}"
                       for key in range(270)),
            "SELECT * FROM sim WHERE msisdn IN (7, 1007)", "COMMIT", "SELECT * FROM sim")


@pytest.mark.parametrize("sql", ["UPDATE rule SET hits = 1 WHERE id = 1",
                                 "UPDATE rule SET priority = 0 WHERE id = 1"])
def test_savepoint_after_a_shift_of_unique_values(compare, sql):
    compare("CREATE TABLE rule (id int PRIMARY KEY, priority int UNIQUE, hits int)",
            "INSERT INTO rule VALUES (3, 1), (2, 2), (1, 3)", "BEGIN",
            "UPDATE rule SET priority = priority - 1", "SAVEPOINT s", sql, "ROLLBACK TO s",
            "COMMIT", "SELECT * FROM rule")


@pytest.mark.parametrize("move, duplicate", [
    ("UPDATE sim SET phone = NULL WHERE id = 1; UPDATE sim SET phone = 100 WHERE id = 2",
     "UPDATE sim SET phone = 100 WHERE id = 1"),
    ("DELETE FROM sim; INSERT INTO sim VALUES (2, 100)", "INSERT INTO sim VALUES (1, 100)")])
def test_stored_owner_of_a_moved_value_cannot_take_it_back(compare, move, duplicate):
    compare("CREATE TABLE sim (id int PRIMARY KEY, phone int UNIQUE)",
            "INSERT INTO sim VALUES (1, 100), (2, NULL)", f"{move}; {duplicate}",
            "BEGIN", move, duplicate, "ROLLBACK",
            "BEGIN", move, "SAVEPOINT s", duplicate, "ROLLBACK TO s", "COMMIT", "SELECT * FROM sim")
