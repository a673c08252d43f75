"""Queries that scan a snapshot."""

import concurrent.futures
import subprocess
import time

import psycopg

from harness.programs import kill_program, start_program
from harness.sql_servers import open_gateway


def test_waiting_scan_uses_the_types_of_a_replaced_table(start_cluster):
    cluster = start_cluster(node_count=2, settings={"transaction.max_scan_count": 1,
                                                    "cluster.partitions_per_worker": 1})
    with (open_gateway(cluster) as server, concurrent.futures.ThreadPoolExecutor() as pool,
          psycopg.connect(server.get_connection_string(), autocommit=True) as connection):
        server.run_psql("CREATE TABLE tariff (price bigint)", "CREATE TABLE call (record text)")
        connection.execute("INSERT INTO call VALUES " + ", ".join(["(%(record)s)"] * 120),
                           {"record": "x" * 100_000})
        export = start_program(cluster.make_command("export", "call", "-"),
                               cluster.directory / "export.log", stdout=subprocess.PIPE)
        cluster.cleanup.callback(kill_program, export)
        export.stdout.read(1)
        query = pool.submit(connection.execute, "SELECT price FROM tariff", binary=True)
        time.sleep(0.3)
        server.run_psql("DROP TABLE tariff", "CREATE TABLE tariff (price text)",
                        "INSERT INTO tariff VALUES ('a text of more than sixteen bytes')")
        export.stdout.read()
        if not isinstance(query.exception(), psycopg.errors.UndefinedTable):
            assert query.result().fetchall() in ([], [("a text of more than sixteen bytes",)])


def test_query_of_a_large_partition_key_falls_back_to_a_scan(gateway, shared_cluster):
    gateway.run_psql("CREATE TABLE call (account int, id int, PRIMARY KEY (account, id)) "
                     "WITH (partition_key = 'account')")
    shared_cluster.run_command("import", "call", "-", input="account,id\n" + "".join(
        f"1,{key}\n" for key in range(132_000)))
    assert gateway.run_psql("SELECT count(*) FROM call WHERE account = 1",
                            "SELECT count(*) FROM call WHERE account BETWEEN 1 AND 2"
                            ).split() == ["132000"] * 2


def test_query_of_a_reference_table_uses_its_index(gateway):
    gateway.run_psql("CREATE TABLE rate (id int PRIMARY KEY, prefix int) WITH (reference)",
                     "CREATE INDEX by_prefix ON rate (prefix)")
    assert "by_prefix" in gateway.run_psql("EXPLAIN DELETE FROM rate WHERE prefix = 49")
