"""Prints a time as a Python driver sees it. Usage: login.py psycopg|asyncpg, with PG* variables."""

import asyncio
import os
import sys

import asyncpg
import psycopg

INSERTION = "INSERT INTO login VALUES ({}, '2024-07-01 12:00')"
QUERY = "SELECT at::text, at FROM login WHERE driver = {}"


def run_psycopg():
    with psycopg.connect() as connection:
        connection.execute(INSERTION.format("%s"), ["psycopg"])
        return connection.execute(QUERY.format("%s"), ["psycopg"]).fetchone()


async def run_asyncpg():
    # A pool resets the session after each call, which must not fail once the INSERT has committed.
    async with asyncpg.create_pool(server_settings={"TimeZone": os.environ["PGTZ"]}) as pool:
        await pool.execute(INSERTION.format("$1"), "asyncpg")
        return await pool.fetchrow(QUERY.format("ANY ($1)"), ["asyncpg"])


if __name__ == "__main__":
    text, time = run_psycopg() if sys.argv[1] == "psycopg" else asyncio.run(run_asyncpg())
    print(text, int(time.timestamp()))
