"""PLP40. VIEW1, SQL22: a view's column has its value in each branch that uses it.

The column is a subquery or a STABLE function, and a key lookup uses it in two branches of CASE or
OR. The compiled statement reads it only if the first branch is chosen, and otherwise gets a null.
A call has no price, a row is missing, and a debit is omitted. The control's view has a join.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE tariff (id int PRIMARY KEY, price int)",
    "INSERT INTO tariff VALUES (1, 20)",
    "CREATE TABLE account (id int PRIMARY KEY, tariff_id int, is_roaming boolean, balance int)",
    "INSERT INTO account VALUES (1, 1, false, 100)",
]
COST = "CASE WHEN is_roaming THEN 2 * price ELSE price END"


def make_cases(query):
    view = f"CREATE OR REPLACE VIEW rated_account AS {query}"
    return {
        "price of a call": [view, (f"SELECT {COST} FROM rated_account WHERE id = 1", ["20"])],
        "selected accounts": [
            view, ("SELECT id FROM rated_account "
                   "WHERE id = 1 AND (is_roaming AND price > 5 OR price > 10)", ["1"])],
        "balance after a charge": [
            view,
            f"""CREATE FUNCTION charge(p_id int) RETURNS void LANGUAGE plpgsql AS $$
                DECLARE cost int := (SELECT {COST} FROM rated_account WHERE id = p_id);
                BEGIN UPDATE account SET balance = balance - cost WHERE id = p_id; END $$""",
            "SELECT charge(1)", ("SELECT balance FROM account WHERE id = 1", ["80"])],
    }


run_cases(make_cases("SELECT id, is_roaming, (SELECT price FROM tariff "
                     "WHERE tariff.id = tariff_id) AS price FROM account"),
          make_cases("SELECT account.id, is_roaming, price "
                     "FROM account JOIN tariff ON tariff.id = tariff_id"), SETUP)
