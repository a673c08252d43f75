"""PLP23 (KB18). VIEW1, SQL2: ADD COLUMN does not change the result of an existing view.

A view's names are resolved at each use. A new column of an inner table captures the reference to an
outer one, so a view of barred subscribers becomes empty. `*` exposes a new column.
The control qualifies and lists the columns.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE subscriber (id int PRIMARY KEY, msisdn text)",
    "INSERT INTO subscriber VALUES (1, '491'), (2, '492')",
    "CREATE TABLE barring (number text PRIMARY KEY)",
    "INSERT INTO barring VALUES ('491')",
]


def make_cases(column, columns):
    return {
        "barred subscribers": [
            "CREATE VIEW barred AS SELECT id FROM subscriber "
            f"WHERE EXISTS (SELECT 1 FROM barring WHERE number = {column})",
            "ALTER TABLE barring ADD COLUMN msisdn text",
            ("SELECT id FROM barred", ["1"])],
        "columns of a view": [
            f"CREATE VIEW directory AS SELECT {columns} FROM subscriber",
            "ALTER TABLE subscriber ADD COLUMN pin text DEFAULT '1234'",
            ("SELECT * FROM directory WHERE id = 1", ["1|491"])],
    }


run_cases(make_cases("msisdn", "*"), make_cases("subscriber.msisdn", "id, msisdn"), SETUP)
