"""PLP37. SQL2, FN1: the rows of CASE and UNION keep the types of their fields.

The gateway converts each row to the field types of the first one, which for CASE is that of ELSE.
Beside `ROW(false, 0)`, the price in `ROW(true, 2.75)` becomes 3. The control writes 0.0.
"""

from reproductions.routines.support import run_cases


def make_cases(zero):
    return {
        "price of a quote": [
            "CREATE TYPE quote AS (is_allowed boolean, price numeric)",
            f"""CREATE FUNCTION get_price(has_credit boolean) RETURNS numeric LANGUAGE plpgsql AS $$
                DECLARE q quote;
                BEGIN
                  q := CASE WHEN has_credit THEN ROW(true, 2.75) ELSE ROW(false, {zero}) END;
                  RETURN q.price;
                END $$""",
            ("SELECT get_price(true)", ["2.75"])],
        "row of a UNION": [
            (f"SELECT ROW(1, {zero}) WHERE false UNION ALL SELECT ROW(2, 2.75)", ["(2,2.75)"])],
    }


run_cases(make_cases("0"), make_cases("0.0"))
