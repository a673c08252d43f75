"""PLP43. SQL2: OFFSET and LIMIT are evaluated once for a query.

`OFFSET floor(random() * 10) LIMIT 1` picks one of 10 trunks. The gateway evaluates the offset once
for the cluster's row limit and again to skip rows, so about 45% of the queries return no trunk.
The control has constant offsets.
"""

from reproductions.routines.support import UNSUPPORTED, run_reproduction

QUERY_COUNT = 200


def check_promise(environment):
    connection = environment.connect()
    connection.execute("CREATE TABLE trunk (route_id int, id int, PRIMARY KEY (route_id, id))",
                       "INSERT INTO trunk SELECT 1, generate_series(1, 10)")
    answers = []
    for index in range(QUERY_COUNT):
        offset = index % 10 if environment.is_control else "floor(random() * 10)"
        answers.append(connection.attempt(
            f"SELECT id FROM trunk WHERE route_id = 1 ORDER BY id OFFSET {offset} LIMIT 1"))
    wrong_count = sum(answer.sqlstate != UNSUPPORTED and len(answer.rows) != 1
                      for answer in answers)
    return wrong_count == 0, f"expected 0 of {QUERY_COUNT} queries without a row, got {wrong_count}"


run_reproduction(check_promise)
