"""PLP49: a foreign key from text to char(n) ignores trailing spaces, as in PostgreSQL 15.

The insert of 'ab ' fails with 23503 although the parent has 'ab'. The control inserts 'ab'.
"""

from reproductions.routines.support import SUCCESS, run_cases


def make_cases(code):
    return {"text that references char(4)": [
        "CREATE TABLE tariff (code char(4) PRIMARY KEY)",
        "CREATE TABLE account (id int PRIMARY KEY, code text REFERENCES tariff)",
        "INSERT INTO tariff VALUES ('ab')",
        (f"INSERT INTO account VALUES (1, '{code}')", SUCCESS),
        ("DELETE FROM tariff WHERE code = 'ab'", "23503")]}


run_cases(make_cases("ab "), make_cases("ab"))
