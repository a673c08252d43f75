"""No value of a sequence is issued twice."""

import contextlib
import signal

import psutil
import psycopg
import pytest
from psycopg import errors

from harness.cluster import ARBITRATOR
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

CREATE_TABLE = "CREATE TABLE item (id serial, n int)"


def insert_row(connection, table="item"):
    return connection.execute(f"INSERT INTO {table} DEFAULT VALUES RETURNING id").fetchone()[0]


def try_insertion(connection, table="item"):
    with contextlib.suppress(errors.CannotConnectNow, errors.TransactionResolutionUnknown):
        return insert_row(connection, table)


def check_distinct_ids(connection, row_count):
    assert connection.execute(
        "SELECT count(*), count(DISTINCT id) FROM item").fetchone() == (row_count, row_count)


@contextlib.contextmanager
def open_sessions(cluster, count):
    with open_gateway(cluster) as gateway, contextlib.ExitStack() as sessions:
        yield [sessions.enter_context(psycopg.connect(gateway.get_connection_string(),
                                                      autocommit=True)) for _ in range(count)]


@pytest.mark.sanitizer
@pytest.mark.parametrize("method", ["import", "copy", "restore"])
def test_insertions_continue_after_loaded_values(connect, shared_cluster, tmp_path, method):
    connection, other = connect(), connect()
    connection.execute(CREATE_TABLE)
    last_id = max(insert_row(connection) for _ in range(200))
    data = "id,n\n" + "".join(f"{last_id + offset},1\n" for offset in range(1, 101))
    if method == "copy":
        with other.cursor().copy("COPY item FROM STDIN CSV HEADER") as copy:
            copy.write(data)
    else:
        (tmp_path / "item.csv").write_text(data)
        shared_cluster.run_command("import", "item", tmp_path / "item.csv")
    if method == "restore":
        shared_cluster.run_command("backup", tmp_path / "backup")
        other.execute("DROP TABLE item")
        shared_cluster.run_command("restore", tmp_path / "backup")
    assert min(insert_row(session) for session in [connection, other] * 50) > last_id + 100
    check_distinct_ids(connection, 400)


@pytest.mark.parametrize("row_count", [1300, 34_000])
def test_copy_generates_consecutive_values_and_advances_past_its_own(connect, row_count):
    connection = connect()
    connection.execute("CREATE TABLE item (id serial, generated bigserial)")
    with connection.cursor().copy("COPY item (id) FROM STDIN") as copy:
        copy.write("".join(f"{row_count - index}\n" for index in range(row_count)))
    assert insert_row(connection) == row_count + 1
    assert connection.execute("SELECT count(DISTINCT generated), max(generated) - min(generated) "
                              "FROM item").fetchone() == (row_count + 1, row_count)


@pytest.mark.sanitizer
def test_value_from_before_a_restart_of_its_sequence_is_not_committed(connect):
    connection = connect()
    connection.execute(CREATE_TABLE)
    with pytest.raises(errors.SerializationFailure), connection.transaction():
        insert_row(connection)
        connect().execute("TRUNCATE item RESTART IDENTITY")


def test_cluster_recovery_reissues_no_value(start_cluster):
    cluster = start_cluster(node_count=2)
    with open_sessions(cluster, 2) as (connection, other):
        connection.execute("SET tessdb.wait_for_durability = on")
        connection.execute(CREATE_TABLE)
        ids = []
        for _ in range(3):
            with connection.transaction():
                ids += [insert_row(connection) for _ in range(20)]
                cluster.pause_and_kill_nodes(*cluster.process_ids)
                cluster.start_nodes(*cluster.process_ids)
                cluster.wait_until_live()
                ids.append(wait_until(lambda: try_insertion(other), "an insertion"))
                ids += [insert_row(other) for _ in range(19)]
                cluster.wait_for_durable_epochs()
            assert ids == sorted(set(ids))
        check_distinct_ids(connection, len(ids))


def test_losing_side_refuses_insertions_that_wait_for_a_value(cluster):
    with open_sessions(cluster, 1) as (connection,):
        connection.execute(CREATE_TABLE)
        insert_row(connection)
        connection.execute("SET statement_timeout = '3s'")
        paused_ids = [ARBITRATOR, 1, 3]
        cluster.send_signal(signal.SIGSTOP, *paused_ids)
        wait_until(lambda: all(psutil.Process(thread.id).status() == psutil.STATUS_STOPPED
                               for node_id in paused_ids
                               for thread in psutil.Process(cluster.get_pid(node_id)).threads()),
                   "the pause")
        for _ in range(3):
            with pytest.raises(errors.CannotConnectNow):
                insert_row(connection)


def test_no_offline_group_stops_the_sequences_of_all_tables(start_cluster):
    cluster = start_cluster(node_count=6)
    tables = [f"item{index}" for index in range(8)]
    with open_sessions(cluster, 1) as (connection,):
        for table in tables:
            connection.execute(f"CREATE TABLE {table} (id serial PRIMARY KEY)")
        for group_id, (first_id, last_id) in enumerate(cluster.groups):
            cluster.wait_until_healthy()
            cluster.kill_nodes(first_id)
            cluster.wait_for_durable_epochs(25)
            cluster.kill_nodes(last_id)
            cluster.wait_for_status(lambda status: status["offline_groups"] == [group_id],
                                    "the offline group")
            wait_until(lambda: any(try_insertion(connection, table) for table in tables),
                       "an insertion", 20)
            cluster.start_nodes(first_id, last_id)


def test_sequence_functions_share_one_position(compare):
    compare("CREATE SEQUENCE s AS smallint START 20 INCREMENT 5 MINVALUE 10",
            "CREATE TABLE t (id int GENERATED BY DEFAULT AS IDENTITY (START 700), n int)",
            *(f"SELECT {call}" for call in (
                "setval('s', 100)", "nextval('s')", "setval('s', 10, false)", "nextval('s')",
                "nextval('s')", "setval('s', 5)", "setval('s', 40000)", "setval('s', NULL)",
                "setval('s', 32760)", "nextval('s')", "nextval('s')", "nextval('t_id_seq')",
                "setval('t_id_seq', 900)")),
            "INSERT INTO t (n) VALUES (1) RETURNING id", "SELECT setval('t_id_seq', 3)",
            "INSERT INTO t (n) VALUES (2) RETURNING id", "CREATE SEQUENCE u START 0")


def test_copy_advances_an_identity_with_a_start(connection):
    connection.execute(
        "CREATE TABLE t (id int GENERATED BY DEFAULT AS IDENTITY (START 2000000000))")
    with connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write_row([2_000_000_007])
    assert connection.execute("INSERT INTO t DEFAULT VALUES RETURNING id").fetchone() == (
        2_000_000_008,)


def test_setval_after_a_cluster_recovery_skips_nothing(start_cluster):
    cluster = start_cluster(node_count=2)
    with open_sessions(cluster, 1) as (connection,):
        connection.execute("SET tessdb.wait_for_durability = on")
        connection.execute(CREATE_TABLE)
        connection.execute("CREATE SEQUENCE s")
        connection.execute("SELECT nextval('s')")
        cluster.pause_and_kill_nodes(*cluster.process_ids)
        cluster.start_nodes(*cluster.process_ids)
        cluster.wait_until_live()
        wait_until(lambda: try_insertion(connection), "an insertion")
        connection.execute("SELECT setval('s', 1, false)")
        assert connection.execute("SELECT nextval('s')").fetchone() == (1,)
