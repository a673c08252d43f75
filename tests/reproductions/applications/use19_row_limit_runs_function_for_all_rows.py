"""USE19: an Execute with a row limit runs a query's writing function only for the fetched rows.

asyncpg's fetchval and JDBC's setMaxRows(1) send an Execute with the row limit 1. The query redeems
a voucher. `--postgres` runs it on PostgreSQL 15. Control: the query has LIMIT 1.
"""

import asyncio
import contextlib
import sys

from reproductions.applications.support import (Gateway, connect, open_reference, run_java,
                                                start_cluster)
from reproductions.common import require, run_reproduction

SCHEMA = [
    "CREATE TABLE voucher (id int PRIMARY KEY, is_used boolean NOT NULL DEFAULT false)",
    "INSERT INTO voucher (id) SELECT generate_series(1, 10)",
    "CREATE FUNCTION redeem(p_id int) RETURNS int LANGUAGE sql AS "
    "$$ UPDATE voucher SET is_used = true WHERE id = p_id RETURNING id $$"]
QUERY = "SELECT redeem(id) FROM voucher WHERE NOT is_used"


async def fetch_first_value(port, password, query):
    import asyncpg
    connection = await asyncpg.connect(host="127.0.0.1", port=port, user="admin",
                                       password=password, database="postgres")
    try:
        return await connection.fetchval(query)
    finally:
        await connection.close()


def count_and_reset_used_vouchers(connection):
    return connection.execute("UPDATE voucher SET is_used = false WHERE is_used").rowcount


def check_promise(directory, is_control):
    with contextlib.ExitStack() as cleanup:
        if "--postgres" in sys.argv:
            server = cleanup.enter_context(open_reference())
        else:
            server = Gateway(cleanup.enter_context(start_cluster(directory)))
        connection = connect(server)
        port, password = connection.info.port, connection.info.password
        for sql in SCHEMA:
            connection.execute(sql)
        query = QUERY + (" LIMIT 1" if is_control else "")
        voucher_id = asyncio.run(fetch_first_value(port, password, query))
        require(voucher_id is not None, "fetchval returned no row")
        asyncpg_count = count_and_reset_used_vouchers(connection)
        output = run_java(directory, port, password, f"""
            statement.setMaxRows(1);
            int rowCount = 0;
            for (ResultSet rows = statement.executeQuery("{query}"); rows.next();) ++rowCount;
            System.out.println(rowCount);""")
        require(output == "1", f"JDBC printed {output!r}; expected 1 row")
        jdbc_count = count_and_reset_used_vouchers(connection)
        return (asyncpg_count, jdbc_count) == (1, 1), (
            f"each driver received 1 row; expected 1 used voucher of 10, got {asyncpg_count} "
            f"with asyncpg and {jdbc_count} with JDBC")


run_reproduction(check_promise)
