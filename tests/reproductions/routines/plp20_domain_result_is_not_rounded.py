"""PLP20. FN1, DOM1: a result or parameter of a domain over numeric(10, 2) has two decimals.

The gateway drops the domain's precision from function results and from OUT and INOUT parameters.
300 prorated fees of 3.33 add up to 1000 instead of 999. KB18 lists only unchecked constraints.
The control casts the value.
"""

from reproductions.routines.support import run_cases

SETUP = ["CREATE DOMAIN money_amount AS numeric(10, 2)"]


def make_cases(third):
    return {
        "result": [
            "CREATE FUNCTION prorate(fee numeric) RETURNS money_amount LANGUAGE plpgsql "
            f"AS $$ BEGIN RETURN {third}; END $$",
            ("SELECT sum(prorate(10)) FROM generate_series(1, 300)", ["999.00"])],
        "OUT parameter": [
            "CREATE FUNCTION split_fee(fee numeric, OUT part money_amount) LANGUAGE plpgsql "
            f"AS $$ BEGIN part := {third}; END $$",
            ("SELECT split_fee(10)", ["3.33"])],
        "result of a function in SQL": [
            "CREATE FUNCTION get_third(fee numeric) RETURNS money_amount LANGUAGE sql "
            f"AS 'SELECT {third}'",
            ("SELECT get_third(10)", ["3.33"])],
    }


run_cases(make_cases("fee / 3"), make_cases("(fee / 3)::money_amount"), SETUP)
