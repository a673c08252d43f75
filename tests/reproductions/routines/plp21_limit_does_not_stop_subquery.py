"""PLP21. SQL22, FN1: LIMIT and EXISTS stop the queries below them.

The gateway computes a subquery in FROM, a WITH query and each branch of UNION ALL completely. In
`charge_bonus(...) UNION ALL charge_cash(...) LIMIT 1`, both accounts pay. The control's queries
have only the rows that are returned.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE wallet (id int PRIMARY KEY, balance int)",
    "INSERT INTO wallet SELECT id, 100 FROM generate_series(1, 5) id",
    """CREATE FUNCTION charge(p_id int) RETURNS int LANGUAGE plpgsql AS $$
       BEGIN UPDATE wallet SET balance = balance - 10 WHERE id = p_id; RETURN p_id; END $$""",
]


def make_cases(queries):
    return {f"wallets charged by {description}": [
        "UPDATE wallet SET balance = 100", (query, ["1"]),
        ("SELECT count(*) FROM wallet WHERE balance < 100", ["1"])]
        for description, query in queries.items()}


run_cases(make_cases({
    "UNION ALL": "SELECT charge(1) UNION ALL SELECT charge(2) LIMIT 1",
    "a subquery": "SELECT * FROM (SELECT charge(id) FROM generate_series(1, 5) id) c LIMIT 1",
    "WITH": "WITH c AS (SELECT charge(id) FROM generate_series(1, 5) id) SELECT * FROM c LIMIT 1",
}), make_cases({
    "a subquery": "SELECT * FROM (SELECT charge(id) FROM generate_series(1, 5) id LIMIT 1) c",
}), SETUP)
