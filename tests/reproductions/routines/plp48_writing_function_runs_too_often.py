"""PLP48: a function that writes runs as often as in PostgreSQL 15, which gave the expected rows.

A call that is both a grouping key and an aggregate's argument runs twice for each row. A call in a
view runs for the rows that a filter with a subquery omits. The control's aggregate has no call, and
its filter has a constant.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE call_log (id serial PRIMARY KEY, argument int)",
    "CREATE TABLE account (id int PRIMARY KEY, tariff int)",
    "INSERT INTO account VALUES (1, 1), (2, 1), (3, 2)",
    """CREATE FUNCTION log_call(x int) RETURNS int LANGUAGE plpgsql AS
       $$BEGIN INSERT INTO call_log (argument) VALUES (x); RETURN x; END$$""",
    "CREATE VIEW logged_account AS SELECT id, log_call(id) AS result FROM account",
]
LIST_CALLS = "SELECT argument FROM call_log ORDER BY argument"


def make_cases(summand, key):
    return {
        "grouping key in an aggregate": [
            f"SELECT log_call(tariff), sum({summand}) FROM account GROUP BY 1",
            (LIST_CALLS, ["1", "1", "2"])],
        "filter of a view": [
            "DELETE FROM call_log", f"SELECT * FROM logged_account WHERE id = {key}",
            (LIST_CALLS, ["2"])],
    }


run_cases(make_cases("log_call(tariff)", "(SELECT 2)"), make_cases("tariff", "2"), SETUP)
