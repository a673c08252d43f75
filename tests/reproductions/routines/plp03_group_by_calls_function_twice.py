"""PLP3. SQL2, FN1: a function that is a grouping or sort key runs once for each row.

`SELECT charge(id) AS outcome, count(*) FROM account GROUP BY 1` calls the function again for the
first row of each group. That account is charged twice, and the group gets the second call's result.
`ORDER BY 1` charges every account twice if the function returns an enum, char(n) or interval.
The control calls the function in a subquery.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE account (id int PRIMARY KEY, balance int)",
    "CREATE TYPE outcome AS ENUM ('charged', 'no credit')",
    """CREATE FUNCTION charge(p_id int) RETURNS outcome LANGUAGE plpgsql AS $$
       BEGIN
         UPDATE account SET balance = balance - 10 WHERE id = p_id AND balance >= 10;
         RETURN CASE WHEN FOUND THEN 'charged' ELSE 'no credit' END;
       END $$""",
    "CREATE TABLE due (id int PRIMARY KEY)",
    "INSERT INTO due SELECT generate_series(1, 5)",
]


def make_cases(source):
    """`source` is the rest of a query whose first column is the result of charge."""
    def make_steps(balance, query, expected):
        return ["DELETE FROM account", f"INSERT INTO account SELECT id, {balance} FROM due",
                (query, expected),
                ("SELECT balance FROM account ORDER BY balance", [str(balance - 10)] * 5)]

    summary = f"SELECT {source.format(', count(*)')} GROUP BY 1"
    return {"balances after GROUP BY": make_steps(100, summary, ["charged|5"]),
            "reported outcome of the last credit": make_steps(10, summary, ["charged|5"]),
            "balances after ORDER BY": make_steps(100, f"SELECT {source.format('')} ORDER BY 1",
                                                  ["charged"] * 5)}


run_cases(make_cases("charge(id){} FROM due"),
          make_cases("result{} FROM (SELECT charge(id) AS result FROM due) run"), SETUP)
