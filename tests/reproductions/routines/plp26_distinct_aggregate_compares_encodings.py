"""PLP26. SQL22: array_agg and json_agg with DISTINCT compare and sort their values.

They use an encoded record or JSON text instead. 1.0 and 1.00 both stay, and 10 sorts before 9.
The control removes the duplicates in a subquery.
"""

from reproductions.routines.support import run_cases


def make_cases(template):
    return {
        "number of distinct prices": [(template.format(
            function="cardinality(array_agg", end=")", rows="(1.0), (1.00), (2)"), ["2"])],
        "order of jsonb_agg": [(template.format(
            function="jsonb_agg", end="", rows="(10), (9), (9)"), ["[9, 10]"])],
    }


run_cases(make_cases("SELECT {function}(DISTINCT price){end} FROM (VALUES {rows}) v (price)"),
          make_cases("SELECT {function}(price ORDER BY price){end} "
                     "FROM (SELECT DISTINCT price FROM (VALUES {rows}) v (price)) d"))
