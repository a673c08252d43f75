"""PLP8. FN1, TRG1: a volatile function or trigger sees the rows that its statement has written.

The gateway computes all rows of a write before it writes the first. A ledger's running balance and
an invoice's line numbers are therefore stored wrongly by an INSERT of several rows.
The control inserts one row with each statement.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE ledger (account_id int, number int, amount int, balance int, "
    "PRIMARY KEY (account_id, number))",
    """CREATE FUNCTION set_balance() RETURNS trigger LANGUAGE plpgsql AS $$
       BEGIN
         NEW.balance := NEW.amount + (SELECT coalesce(sum(amount), 0) FROM ledger
                                      WHERE account_id = NEW.account_id);
         RETURN NEW;
       END $$""",
    "CREATE TABLE line (invoice_id int, item int, number int, PRIMARY KEY (invoice_id, item))",
    """CREATE FUNCTION get_next_number(p_id int) RETURNS int LANGUAGE plpgsql AS $$
       BEGIN RETURN (SELECT coalesce(max(number), 0) + 1 FROM line WHERE invoice_id = p_id); END $$
    """,
]


def make_cases(is_batched):
    def list_insertions(table, rows):
        return [f"INSERT INTO {table} VALUES {values}"
                for values in ([", ".join(rows)] if is_batched else rows)]

    return {
        "running balances": [
            "CREATE TRIGGER set_balance BEFORE INSERT ON ledger FOR EACH ROW "
            "EXECUTE FUNCTION set_balance()",
            *list_insertions("ledger", ["(1, 1, 100)", "(1, 2, -30)", "(1, 3, -20)"]),
            ("SELECT balance FROM ledger ORDER BY number", ["100", "70", "50"])],
        "line numbers": [
            *list_insertions("line", [f"(1, {item}, get_next_number(1))" for item in (1, 2, 3)]),
            ("SELECT number FROM line ORDER BY item", ["1", "2", "3"])],
    }


run_cases(make_cases(True), make_cases(False), SETUP)
