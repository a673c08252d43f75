"""PLP24. TRG1: UPDATE OF and WHEN select the same updates as in PostgreSQL.

A trigger with UPDATE OF a generated column never fires, so an audit row is missing.
`WHEN (OLD.* IS DISTINCT FROM NEW.*)` compares jsonb, intervals and arrays bytewise, and fires for
equal values. The control names the source column, and writes the same bytes.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE audit (number serial PRIMARY KEY, table_name text)",
    """CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$
       BEGIN INSERT INTO audit (table_name) VALUES (TG_TABLE_NAME); RETURN NULL; END $$""",
    "CREATE TABLE invoice (id int PRIMARY KEY, net int, gross int GENERATED ALWAYS AS (net * 2) "
    "STORED)",
    "INSERT INTO invoice VALUES (1, 10)",
    "CREATE TABLE bundle (id int PRIMARY KEY, validity interval)",
    "INSERT INTO bundle VALUES (1, '1 day')",
]


def make_cases(column, validity):
    return {
        "audit rows for a changed generated column": [
            f"CREATE TRIGGER audit AFTER UPDATE OF {column} ON invoice FOR EACH ROW "
            "EXECUTE FUNCTION record_change()",
            "UPDATE invoice SET net = 20 WHERE id = 1",
            ("SELECT count(*) FROM audit WHERE table_name = 'invoice'", ["1"])],
        "audit rows for an equal interval": [
            "CREATE TRIGGER audit AFTER UPDATE ON bundle FOR EACH ROW "
            "WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION record_change()",
            f"UPDATE bundle SET validity = '{validity}' WHERE id = 1",
            ("SELECT count(*) FROM audit WHERE table_name = 'bundle'", ["0"])],
    }


run_cases(make_cases("gross", "24 hours"), make_cases("net", "1 day"), SETUP)
