"""CHK40. FN1, SQL22: a whole row in a view has the table's row type, also after ADD COLUMN.

The view hides later columns from whole-row references too. to_jsonb silently omits the column, and
a view that passes the row to a function fails with 42883. PostgreSQL 15 and 0.5.0 give the expected
rows. The control adds the column before it creates the view.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE account (id int PRIMARY KEY, balance int)",
    "INSERT INTO account VALUES (1, 10)",
    "CREATE FUNCTION get_balance(a account) RETURNS int LANGUAGE sql AS 'SELECT a.balance'"]
VIEWS = [
    "CREATE VIEW balances AS SELECT get_balance(a) FROM account a",
    "CREATE VIEW documents AS SELECT to_jsonb(a) AS document FROM account a"]
ADDITION = "ALTER TABLE account ADD COLUMN plan int DEFAULT 4"


def make_cases(definitions):
    return {
        "definitions": definitions,
        "row as an argument": [("SELECT * FROM balances", ["10"])],
        "row as JSON": [("SELECT document ->> 'plan' FROM documents", ["4"])],
    }


run_cases(make_cases([*VIEWS, ADDITION]), make_cases([ADDITION, *VIEWS]), SETUP)
