"""Random joins call a lateral function as one of PostgreSQL 15's plans for them does.

PostgreSQL's calls depend on its plan, so each statement runs there with three plans. The gateway
must return the same rows, and must not repeat the call for an argument more often than all of them.
"""

import collections
import functools
import operator
import random

import pytest
from differential_seeds import list_seeds

SCHEMA = """
CREATE TABLE account (id int PRIMARY KEY, kind int);
CREATE TABLE request (id int PRIMARY KEY, account_id int);
CREATE TABLE tariff (id int PRIMARY KEY, price int);
CREATE TABLE invoice (id int PRIMARY KEY, account_id int, number int);
CREATE TABLE receipt (id serial PRIMARY KEY, account_id int, number int);
INSERT INTO account SELECT n, n % 3 FROM generate_series(1, 6) n;
INSERT INTO request VALUES (1, 2), (2, 2), (3, 5), (4, 9);
INSERT INTO tariff VALUES (0, 10), (1, 20), (5, 30);
INSERT INTO invoice VALUES (1, 1, 0), (2, 1, 0), (3, 2, 0), (4, 4, 0), (5, 9, 0);
CREATE FUNCTION charge(p_id int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN RAISE NOTICE '%', p_id; RETURN p_id; END $$;
CREATE FUNCTION count_receipts(p_id int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN RETURN (SELECT count(*) FROM receipt); END $$;
"""
NESTED_LOOPS = ("SET LOCAL join_collapse_limit = 1; SET LOCAL enable_hashjoin = off; "
                "SET LOCAL enable_mergejoin = off")
PLANNER_SETTINGS = ["", "SET LOCAL join_collapse_limit = 1", NESTED_LOOPS]
CALLS = ["charge(a.id) c", "(SELECT charge(a.id)) s (c)"]
# Each is a source and its conditions. One with c needs the result of the call.
SOURCES = [
    ("request r", ["r.account_id = a.id", "r.account_id = a.id AND r.id = 3", "r.account_id = c",
                   "r.id = c", "r.id = 1", "r.id = 7"]),
    ("tariff t", ["t.id = a.kind", "t.id = a.kind AND t.price = 20", "t.id = c",
                  "t.price = c * 10"]),
    ("unnest(ARRAY[2, 5]) n", ["n = a.id", "n = c"])]


def make_join(generator):
    """Return the FROM clause and the conditions of a join with one lateral call."""
    earlier, later, conditions = ["account a"], [], []
    for source, choices in generator.sample(SOURCES, generator.randint(1, 2)):
        condition = generator.choice(choices)
        if generator.random() < 0.2:
            later.append(f"LEFT JOIN {source} ON {condition}")
            continue
        conditions.append(condition)
        if generator.random() < 0.5:
            earlier.insert(generator.randint(0, len(earlier)), source)
        else:
            later.append(f"CROSS JOIN {source}")
    # PostgreSQL would apply an equality with a constant to the joined tables too.
    conditions += generator.choice([[], [], ["a.kind > 1"], ["a.id IN (2, 7)"], ["c > 1"]])
    return (f"{' CROSS JOIN '.join(earlier)} CROSS JOIN LATERAL {generator.choice(CALLS)} "
            + " ".join(later), " AND ".join(conditions) or "true")


def make_statement(generator):
    sources, condition = make_join(generator)
    target = generator.choice(["i.account_id = c", "i.id = c", "i.id = a.id", "i.number + 2 = c"])
    return generator.choice([
        f"SELECT a.id, c FROM {sources} WHERE {condition}",
        f"INSERT INTO receipt (account_id) SELECT c FROM {sources} WHERE {condition} "
        "RETURNING account_id",
        f"UPDATE invoice i SET number = 1 FROM {sources} WHERE {condition} AND {target} "
        "RETURNING i.id",
        f"DELETE FROM invoice i USING {sources} WHERE {condition} AND {target} RETURNING i.id"])


def observe_calls(routines, connection_index, prefix, sql):
    """Return the sorted rows of `sql`, and how many calls it has made with each argument."""
    connection, notices = routines.connections[connection_index], routines.notices[connection_index]
    connection.execute(f"BEGIN; {prefix}")
    notices.clear()
    rows = sorted(connection.execute(sql, prepare=False))
    connection.execute("ROLLBACK")
    return rows, collections.Counter(message for _, _, message in notices)


@pytest.mark.sanitizer
@pytest.mark.parametrize("seed", list_seeds(2))
def test_random_joins_make_the_lateral_calls_of_postgres(routines, seed):
    generator = random.Random(seed)
    routines.define(SCHEMA)
    routines.connections[0].execute("ANALYZE")
    differences = []
    for _ in range(200):
        sql = make_statement(generator)
        results = [observe_calls(routines, 0, settings, sql) for settings in PLANNER_SETTINGS]
        max_calls = functools.reduce(operator.or_, (calls for _, calls in results))
        rows, calls = observe_calls(routines, 1, generator.choice(["", "SAVEPOINT s"]), sql)
        if rows != results[0][0] or calls - max_calls:
            differences.append(f"{sql}\n  actual {rows}, {sorted(calls.elements())}\n"
                               f"  expected {results[0][0]}, {sorted(max_calls.elements())}")
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("join", [
    "LEFT JOIN tariff t ON t.id = a.id", "LEFT JOIN tariff t ON t.price = a.id * 10",
    "JOIN account b ON b.id = a.id + 0 * number", "CROSS JOIN LATERAL charge(number) c",
    "LEFT JOIN unnest(ARRAY[2, 5]) n ON n = number",
    "LEFT JOIN (SELECT charge(3)) s (c) ON c = number"])
def test_lateral_call_sees_the_earlier_rows_of_its_insert(routines, join):
    routines.define(SCHEMA)
    for call in ("CROSS JOIN LATERAL count_receipts(a.id) number",
                 "LEFT JOIN LATERAL count_receipts(a.id) number ON number <> 2"):
        sql = f"INSERT INTO receipt (number) SELECT number FROM account a {call} {join}"
        sql += " RETURNING coalesce(number, -1)"
        assert observe_calls(routines, 1, "", sql) == observe_calls(routines, 0, NESTED_LOOPS, sql)
