"""USE9: SQLAlchemy 1.4 connects through asyncpg, whose set_type_codec it calls for json and jsonb.

Control: SQLAlchemy's dialect for psycopg2.
"""

import asyncio

from reproductions.applications.support import Gateway, start_cluster
from reproductions.common import run_reproduction


def check_promise(directory, is_control):
    import sqlalchemy
    from sqlalchemy.ext.asyncio import create_async_engine

    async def query_with_asyncpg(address):
        async with create_async_engine(f"postgresql+asyncpg://{address}").connect() as connection:
            return (await connection.execute(sqlalchemy.text("SELECT 1"))).scalar()

    with start_cluster(directory) as cluster:
        gateway = Gateway(cluster)
        address = f"admin:{gateway.password}@127.0.0.1:{gateway.port}/tessdb"
        try:
            result = (sqlalchemy.create_engine(f"postgresql://{address}").scalar("SELECT 1")
                      if is_control else asyncio.run(query_with_asyncpg(address)))
        except Exception as error:
            result = f"{type(error).__name__}: {str(error).splitlines()[0]}"
        return result == 1, f"SELECT 1: expected 1; got {result}"


run_reproduction(check_promise)
