"""ADM25: an archive and a consumer keep running while the cluster is at its memory limit.

Inserts fill the memory, and updates continue, as documented. The operator then adds a column.
Control: the inserts stop at half of the limit.
"""

import time

from reproductions.administration.support import (BackgroundTool, Gateway, run_tool, start_cluster,
                                                  try_statement)
from reproductions.common import require, run_reproduction

MEMORY_LIMIT_BYTES = 24 << 20


def fill_memory(connection):
    key = 1000
    for size in (100_000, 1000, 10):
        failure_count = 0
        while failure_count < 30:
            key += 1
            statement = f"INSERT INTO account VALUES ({key}, 0, repeat('x', {size}))"
            failure_count += try_statement(connection, statement) != "ok"


def check_promise(directory, is_control):
    settings = {"transaction.memory_limit_bytes": MEMORY_LIMIT_BYTES}
    with start_cluster(directory, settings=settings) as cluster:
        connection = Gateway(cluster).connect()
        connection.execute("CREATE TABLE account (id int PRIMARY KEY, balance int, profile text)")
        connection.execute("CREATE TABLE tariff (id int PRIMARY KEY)")
        cluster.run_command("subscription", "create", "billing")
        archive = BackgroundTool(cluster, "archive", "archive", directory / "archive")
        archive.wait_for_message("archived a backup")
        consumer = BackgroundTool(cluster, "read", "subscription", "read", "billing", "--follow")
        connection.execute(
            "INSERT INTO account SELECT n, 0, repeat('x', 100000) FROM generate_series(1, 120) n")
        if not is_control:
            fill_memory(connection)
        time.sleep(2)
        require(archive.process.poll() is None, "the archive has exited before the schema change")
        connection.execute("ALTER TABLE tariff ADD COLUMN " + "price_" * 10 + " int")
        for _ in range(40):
            connection.execute("UPDATE account SET balance = balance + 1 WHERE id = 1")
            time.sleep(0.1)
        exit_codes = [archive.process.poll(), consumer.process.poll()]
        last_line = archive.read_log().splitlines()[-1]
        if exit_codes[0] is not None:
            run_tool(cluster, "archive", directory / "archive", "--once")
    return exit_codes == [None, None], (
        f"expected that the archive and the consumer run; their exit codes are {exit_codes}, and "
        f"the archive's log ends with {last_line!r}")


run_reproduction(check_promise)
