"""PLP31 (KB18). SQL2: DROP without CASCADE fails with 2BP01 if another object needs its target.

DROP TABLE deletes the rows below a view. After DROP SEQUENCE, each INSERT of the table that uses it
fails. DROP FUNCTION and DROP DOMAIN do not check either. The control drops the dependent first.
"""

from reproductions.routines.support import SUCCESS, run_cases

# The definitions, the statement that drops the dependent, and the one that drops its target.
DEPENDENCIES = {
    "table of a view": (
        ["CREATE TABLE call (id int PRIMARY KEY)", "INSERT INTO call VALUES (1)",
         "CREATE VIEW call_count AS SELECT count(*) FROM call"],
        "DROP VIEW call_count", "DROP TABLE call"),
    "sequence of a default": (
        ["CREATE SEQUENCE invoice_number",
         "CREATE TABLE invoice (id bigint PRIMARY KEY DEFAULT nextval('invoice_number'))"],
        "DROP TABLE invoice", "DROP SEQUENCE invoice_number"),
    "function of a view": (
        ["CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql RETURN 19",
         "CREATE VIEW rate AS SELECT get_rate()"], "DROP VIEW rate", "DROP FUNCTION get_rate()"),
    "domain of a column": (
        ["CREATE DOMAIN credit AS int",
         "CREATE TABLE account (id int PRIMARY KEY, balance credit)"],
        "DROP TABLE account", "DROP DOMAIN credit"),
}

run_cases({description: [*definitions, (drop_target, "2BP01")]
           for description, (definitions, _, drop_target) in DEPENDENCIES.items()},
          {description: [*definitions, drop_dependent, (drop_target, SUCCESS)]
           for description, (definitions, drop_dependent, drop_target) in DEPENDENCIES.items()})
