"""PLP34. SQL22, FN1: a LATERAL function runs for the rows that the joins before it select.

The planner moves a function before each table that it does not need. In `FROM account JOIN tariff
... CROSS JOIN LATERAL charge(account.id) WHERE tariff.name = ...`, the query returns 2 rows and
charges all 20 accounts. PostgreSQL's planner chooses by cost, and charges 2.
The control joins in a subquery.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE tariff (id int PRIMARY KEY, name text)",
    "INSERT INTO tariff VALUES (1, 'monthly'), (2, 'prepaid')",
    "CREATE TABLE account (id int PRIMARY KEY, tariff_id int)",
    "INSERT INTO account SELECT id, CASE WHEN id <= 2 THEN 1 ELSE 2 END "
    "FROM generate_series(1, 20) id",
    "CREATE TABLE payment (number serial PRIMARY KEY, account_id int)",
    """CREATE FUNCTION charge(p_id int) RETURNS int LANGUAGE plpgsql AS $$
       BEGIN INSERT INTO payment (account_id) VALUES (p_id); RETURN 10; END $$""",
    "ANALYZE",
]
JOIN = "account JOIN tariff ON tariff.id = tariff_id AND tariff.name = 'monthly'"


def make_cases(source):
    return {"payments for 2 monthly accounts": [
        (f"SELECT count(*) FROM {source} CROSS JOIN LATERAL charge(account.id)", ["2"]),
        ("SELECT count(*) FROM payment", ["2"])]}


run_cases(make_cases(JOIN), make_cases(f"(SELECT account.id FROM {JOIN}) account"), SETUP)
