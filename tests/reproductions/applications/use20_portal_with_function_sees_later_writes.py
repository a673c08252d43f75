"""USE20: a portal returns the rows as of its Bind, also if its query calls a function.

asyncpg opens a cursor over the usage counters, the same block resets them, and the cursor is then
fetched. The function is IMMUTABLE and only multiplies. `--postgres` runs it on PostgreSQL 15.
Control: the query has the product in place of the call.
"""

import asyncio
import contextlib
import sys

from reproductions.applications.support import Gateway, connect, open_reference, start_cluster
from reproductions.common import run_reproduction

CALL = "get_price(seconds)"
EXPECTED_PRICES = [20, 40]


async def fetch_after_reset(port, password, price):
    import asyncpg
    connection = await asyncpg.connect(host="127.0.0.1", port=port, user="admin",
                                       password=password, database="postgres")
    try:
        async with connection.transaction():
            cursor = await connection.cursor(f"SELECT {price} FROM usage ORDER BY id")
            await connection.execute("UPDATE usage SET seconds = 0")
            return [row[0] for row in await cursor.fetch(10)]
    finally:
        await connection.close()


def check_promise(directory, is_control):
    with contextlib.ExitStack() as cleanup:
        if "--postgres" in sys.argv:
            server = cleanup.enter_context(open_reference())
        else:
            server = Gateway(cleanup.enter_context(start_cluster(directory)))
        connection = connect(server)
        connection.execute("CREATE TABLE usage (id int PRIMARY KEY, seconds int)")
        connection.execute("INSERT INTO usage VALUES (1, 10), (2, 20)")
        connection.execute("CREATE FUNCTION get_price(seconds int) RETURNS int LANGUAGE plpgsql "
                           "IMMUTABLE AS $$ BEGIN RETURN 2 * seconds; END $$")
        prices = asyncio.run(fetch_after_reset(connection.info.port, connection.info.password,
                                               "2 * seconds" if is_control else CALL))
        return prices == EXPECTED_PRICES, f"expected the prices {EXPECTED_PRICES}, got {prices}"


run_reproduction(check_promise)
