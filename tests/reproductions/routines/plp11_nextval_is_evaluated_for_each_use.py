"""PLP11. SQL2, SEQ1: one call of nextval has one value.

CASE, IN and NULLIF repeat their operand, and each repetition of nextval takes another value. A
round robin with `CASE nextval(...) % 3` selects no trunk at all. A correlated subquery with a
volatile function is repeated likewise. The control takes the value in FROM.
"""

from reproductions.routines.support import run_cases

ROUND_ROBIN = "CASE {} % 3 WHEN 0 THEN 'a' WHEN 1 THEN 'b' WHEN 2 THEN 'c' END IS NOT NULL"
# Each condition is true for every integer, so gaps of the sequence do not matter.
CONDITIONS = {
    "calls with a trunk": ROUND_ROBIN,
    "calls with a trunk from a correlated subquery": ROUND_ROBIN,
    "even or odd values": "{} % 2 IN (0, 1)",
    "NULLIF results other than the excluded value": "nullif({} % 2, 0) IS DISTINCT FROM 0",
}


def make_cases(is_control):
    cases = {}
    for index, (description, condition) in enumerate(CONDITIONS.items()):
        call = f"nextval('sequence{index}')"
        call = f"(SELECT {call} WHERE item > 0)" if "subquery" in description else call
        source = "generate_series(1, 6) item"
        if is_control:
            call, source = "value", f"(SELECT {call} AS value FROM {source}) v"
        cases[description] = [
            f"CREATE SEQUENCE sequence{index}",
            (f"SELECT count(*) FROM {source} WHERE {condition.format(call)}", ["6"])]
    return cases


run_cases(make_cases(False), make_cases(True))
