"""CHK53. SQL2, FN1: a volatile call in a write sees the earlier rows of its statement.

If a table is joined by its key after a lateral call, the calls for a batch of rows run before any
row is written. All invoices then get one number. The control joins the table before the call.
"""

from reproductions.routines.support import run_cases

SETUP = [
    "CREATE TABLE invoice (id int PRIMARY KEY, number int, price int)",
    "CREATE TABLE tariff (id int PRIMARY KEY, price int)",
    "INSERT INTO tariff SELECT n, n * 10 FROM generate_series(1, 1000) n",
    """CREATE FUNCTION get_next_number(p_id int) RETURNS int LANGUAGE plpgsql AS $$
       BEGIN
         RETURN (SELECT coalesce(max(number), 0) + 1 FROM invoice);
       END $$""",
]
CALL = "CROSS JOIN LATERAL get_next_number(n) AS next_number"
JOIN = "LEFT JOIN tariff ON tariff.id = n"


def make_cases(sources):
    return {"invoice numbers": [
        f"INSERT INTO invoice SELECT n, next_number, price FROM generate_series(1, 4) n {sources}",
        ("SELECT number FROM invoice ORDER BY number", ["1", "2", "3", "4"])]}


run_cases(make_cases(f"{CALL} {JOIN}"), make_cases(f"{JOIN} {CALL}"), SETUP)
