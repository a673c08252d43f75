"""PLP10. VIEW1, FK5, TYPE4, SQL2: a timestamptz literal of a definition is one fixed time.

Views, generated columns, added defaults and checks, partial unique indexes and the defaults of
parameters are stored as text. Each session parses their literals again in its own zone. An operator
in Europe/Berlin defines them, and a service in UTC uses them. The control writes the offset.
"""

from reproductions.routines.support import SUCCESS, run_cases


def make_cases(start):
    """`start` is the literal for the start of February in Berlin."""
    def make_steps(definitions, *steps):
        return ["SET TIME ZONE 'Europe/Berlin'", *definitions, "SET TIME ZONE 'UTC'", *steps]

    early_call = "'2024-01-31 23:30+00'"  # It is 00:30 on 1 February in Berlin.
    return {
        "revenue in a view of February": make_steps(
            ["CREATE TABLE call (id int PRIMARY KEY, start_time timestamptz, price int)",
             f"INSERT INTO call VALUES (1, {early_call}, 10), (2, '2024-02-10 12:00+00', 20)",
             f"CREATE VIEW february AS SELECT price FROM call WHERE start_time >= {start}"],
            ("SELECT sum(price) FROM february", ["30"])),
        "generated column": make_steps(
            ["CREATE TABLE rated (id int PRIMARY KEY, start_time timestamptz, has_new_tariff "
             f"boolean GENERATED ALWAYS AS (start_time >= {start}) STORED)"],
            (f"INSERT INTO rated VALUES (1, {early_call}) RETURNING has_new_tariff", ["t"])),
        "added default": make_steps(
            ["CREATE TABLE bundle (id int PRIMARY KEY, end_time timestamptz)",
             f"ALTER TABLE bundle ALTER end_time SET DEFAULT {start}"],
            ("INSERT INTO bundle VALUES (1) RETURNING end_time", ["2024-01-31 23:00:00+00"])),
        "added check": make_steps(
            ["CREATE TABLE january (id int PRIMARY KEY, start_time timestamptz)",
             f"ALTER TABLE january ADD CHECK (start_time < {start})"],
            (f"INSERT INTO january VALUES (1, {early_call})", "23514")),
        "partial unique index": make_steps(
            ["CREATE TABLE bonus (id int PRIMARY KEY, msisdn text, grant_time timestamptz)",
             f"CREATE UNIQUE INDEX ON bonus (msisdn) WHERE grant_time >= {start}"],
            (f"INSERT INTO bonus VALUES (1, '491', {early_call})", SUCCESS),
            (f"INSERT INTO bonus VALUES (2, '491', {early_call})", "23505")),
        "default of a parameter": make_steps(
            [f"CREATE FUNCTION get_start(value timestamptz DEFAULT {start}) RETURNS timestamptz "
             "LANGUAGE sql RETURN value"],
            ("SELECT get_start()", ["2024-01-31 23:00:00+00"])),
    }


run_cases(make_cases("'2024-02-01'"), make_cases("'2024-02-01 00:00+01'"))
