"""PLP5. SQL2, FN1, TX12: a function in a part of a write that is not reached does not run.

The gateway computes the arguments of an operation before the cluster decides whether it needs them.
So a function that writes runs although the WHERE of DO UPDATE is false. A subquery runs without a
conflict, in an unchosen CASE branch, and for an UPDATE that finds no row; it can also fail the
statement with 21000 there. The control omits the calls.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE sim (id int PRIMARY KEY, is_lost boolean, fee int)",
    "INSERT INTO sim VALUES (1, false, 0)",
    "CREATE TABLE account (id int PRIMARY KEY, balance int)",
    "INSERT INTO account VALUES (1, 100)",
    """CREATE FUNCTION charge_fee(p_id int) RETURNS int LANGUAGE plpgsql AS $$
       BEGIN UPDATE account SET balance = balance - 10 WHERE id = p_id; RETURN 10; END $$""",
]
WRITES = {
    "upsert whose WHERE is false": "INSERT INTO sim VALUES (1, false, 0) "
                                   "ON CONFLICT (id) DO UPDATE SET fee = {fee} WHERE sim.is_lost",
    "upsert without a conflict":
        "INSERT INTO sim VALUES (2, false, 0) ON CONFLICT (id) DO UPDATE SET fee = (SELECT {fee})",
    "unchosen CASE branch":
        "UPDATE sim SET fee = CASE WHEN is_lost THEN (SELECT {fee}) ELSE 0 END WHERE id = 1",
    "UPDATE that finds no row": "UPDATE sim SET fee = (SELECT {fee}) WHERE id = 99",
}


def make_cases(fee):
    return {f"balance after an {description}": [
        "UPDATE account SET balance = 100 WHERE id = 1", write.format(fee=fee),
        ("SELECT balance FROM account WHERE id = 1", ["100"])]
        for description, write in WRITES.items()}


run_cases(make_cases("charge_fee(1)"), make_cases("10"), SETUP)
