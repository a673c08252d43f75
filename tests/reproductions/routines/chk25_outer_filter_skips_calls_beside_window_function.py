"""CHK25. SQL2, FN1: an outer condition does not enter a subquery with a window function.

PostgreSQL moves it there only if it refers to the PARTITION BY columns alone, so the subquery's
volatile function runs for all 6 rows. The gateway, unlike 0.5.0, runs it for the 3 returned rows.
The control has OFFSET 0 in the subquery.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE account (id int PRIMARY KEY, plan int, balance int)",
    "INSERT INTO account SELECT n, n % 3, 100 FROM generate_series(1, 6) n",
    """CREATE FUNCTION charge(p_id int) RETURNS int LANGUAGE plpgsql AS $$
       BEGIN
         UPDATE account SET balance = balance - 10 WHERE id = p_id;
         RETURN p_id;
       END $$""",
]


def make_cases(clause):
    return {"charged accounts": [
        ("SELECT id FROM (SELECT id, charge(id), sum(plan) OVER () AS total "
         f"FROM account {clause}) charged WHERE id > 3 AND total > 0 ORDER BY id", ["4", "5", "6"]),
        ("SELECT count(*) FROM account WHERE balance = 90", ["6"])]}


run_cases(make_cases(""), make_cases("OFFSET 0"), SETUP)
