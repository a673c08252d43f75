"""Kamailio, FreeRADIUS and sysbench, with the schemas and queries of their Debian packages.

Kamailio and FreeRADIUS also run against PostgreSQL 15, which shows that the expectations are right.
Against the gateway, a node of each group is killed while they serve requests.
"""

import concurrent.futures
import contextlib
import hashlib
import itertools
import os
import re
import socket
from pathlib import Path

import psycopg
import pytest

from harness.programs import PROJECT_DIRECTORY, run_program, start_program
from harness.sql_servers import open_gateway, open_postgres
from harness.waiting import wait_until

APPLICATIONS = Path(__file__).parent / "applications"
KAMAILIO_SCHEMAS = Path("/usr/share/kamailio/postgres")
RADIUS_SCHEMAS = Path("/etc/freeradius/3.0/mods-config/sql")
RADIUS_TABLES = (PROJECT_DIRECTORY / "examples/freeradius/expiring_tables.sql").read_text()
USER_COUNT = 120
SESSION_COUNT = 6
SHORT_TIMER = ("-A", "TIMER_INTERVAL=1")


@pytest.fixture(params=["gateway", "postgres"])
def database(request, start_cluster):
    """Return a server, and a function that kills nodes of its cluster."""
    if request.param == "postgres":
        with open_postgres() as server:
            yield server, lambda: None
    else:
        cluster = start_cluster()
        with open_gateway(cluster) as server:
            yield server, lambda: cluster.kill_nodes(1, 4)


@contextlib.contextmanager
def run_server(command, log_path):
    process = start_program(command, log_path)
    try:
        yield
    finally:
        process.terminate()
        process.wait()


def serve_users(serve_user, kill_nodes):
    """Return serve_user(index) of each user. The nodes are killed while others are served."""
    def serve_or_kill(index):
        if index == USER_COUNT // 3:
            kill_nodes()
        return serve_user(index)

    with concurrent.futures.ThreadPoolExecutor(SESSION_COUNT) as pool:
        return list(pool.map(serve_or_kill, range(USER_COUNT)))


def compute_md5(*parts):
    return hashlib.md5(":".join(parts).encode()).hexdigest()


class SipPhone:
    """Sends each request once, so a lost request fails the test."""

    def __init__(self, port, user):
        self._port, self._user, self._sequence = port, user, itertools.count(1)

    def send_request(self, method, *headers, timeout=30):
        number = next(self._sequence)
        address = f"sip:{self._user}@127.0.0.1"
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
            client.settimeout(timeout)
            client.connect(("127.0.0.1", self._port))
            lines = [f"{method} {address} SIP/2.0", f"From: <{address}>;tag=1", f"To: <{address}>",
                     f"Via: SIP/2.0/UDP 127.0.0.1:{client.getsockname()[1]};branch=z9hG4bK{number}",
                     f"Call-ID: {self._user}", f"CSeq: {number} {method}", *headers,
                     "Content-Length: 0", "", ""]
            client.send("\r\n".join(lines).encode())
            reply = client.recv(65536).decode()
        return int(reply.split()[1]), reply

    def register(self, password, device, seconds):
        headers = [f"Contact: <sip:{device}@127.0.0.1>", f"Expires: {seconds}"]
        nonce = re.search('nonce="(.*?)"', self.send_request("REGISTER", *headers)[1])[1]
        uri = f"sip:{self._user}@127.0.0.1"
        response = compute_md5(compute_md5(self._user, "127.0.0.1", password), nonce,
                               compute_md5("REGISTER", uri))
        return self.send_request(
            "REGISTER", *headers, f'Authorization: Digest username="{self._user}", uri="{uri}", '
            f'realm="127.0.0.1", nonce="{nonce}", response="{response}"')[0]

    def find_device(self):
        status, reply = self.send_request("OPTIONS")
        return re.search("Contact: <sip:(.*?)@", reply)[1] if status == 302 else status

    def is_served(self):
        with contextlib.suppress(OSError):
            return self.send_request("OPTIONS", timeout=1)


def create_kamailio_tables(server):
    server.run_psql(*(rf"\i {KAMAILIO_SCHEMAS}/{name}-create.sql"
                      for name in ("standard", "auth_db", "usrloc")))


def run_kamailio(server, port, log_path, *arguments):
    url = f"postgres://admin:{server.password or 'none'}@127.0.0.1:{server.port}/postgres"
    return run_server(["/usr/sbin/kamailio", "-DD", "-E", "-f", APPLICATIONS / "kamailio.cfg",
                       "-Y", log_path.parent, "-A", f'DBURL="{url}"', "-A", f"PORT={port}",
                       *arguments], log_path)


def test_kamailio_deletes_a_backlog_of_expired_contacts(gateway, free_port, tmp_path):
    create_kamailio_tables(gateway)
    gateway.run_psql("COPY location (ruid, expires) FROM STDIN",
                     input="live\t2100-01-01\n" + "".join(
                         f"{index}\t2021-06-01\n" for index in range(33_000)))
    with run_kamailio(gateway, free_port, tmp_path / "kamailio.log", "-A", "WITHOUT_BATCHES",
                      *SHORT_TIMER):
        wait_until(lambda: gateway.run_psql("SELECT ruid FROM location LIMIT 2") == "live",
                   "the deletion of the expired contacts")


def test_kamailio_route_runs_before_the_unbounded_delete(gateway, free_port, tmp_path):
    """A DELETE of the timer that exceeds its limit locks the table, so it must be infrequent."""
    create_kamailio_tables(gateway)
    gateway.run_psql("COPY location (ruid, expires) FROM STDIN",
                     input="".join(f"{index}\t2021-06-01\n" for index in range(39_000)))

    def count_contacts():
        return int(gateway.run_psql("SELECT count(*) FROM location"))

    with run_kamailio(gateway, free_port, tmp_path / "kamailio.log"):
        wait_until(lambda: count_contacts() < 39_000, "the first deletion")
        assert count_contacts() in (29_000, 19_000, 9_000)


def test_kamailio(database, free_port, tmp_path):
    server, kill_nodes = database
    create_kamailio_tables(server)
    server.run_psql("INSERT INTO subscriber (username, password) VALUES " + ", ".join(
        f"('user{index}', 'secret{index}')" for index in range(USER_COUNT)))

    def serve_user(index):
        phone, password = SipPhone(free_port, f"user{index}"), f"secret{index}"
        assert (phone.register("wrong", "desk", 600), phone.find_device()) == (401, 404)
        for _ in ("insertion", "refresh"):
            assert phone.register(password, f"desk{index}", 600) == 200
        assert phone.find_device() == f"desk{index}"
        assert phone.register(password, "mobile", 1) == 200
        if index % 2 == 0:
            assert phone.register(password, f"desk{index}", 0) == 200

    with run_kamailio(server, free_port, tmp_path / "kamailio.log", *SHORT_TIMER):
        wait_until(SipPhone(free_port, "probe").is_served, "Kamailio")
        serve_users(serve_user, kill_nodes)
        expected = sorted(f"sip:desk{index}@127.0.0.1" for index in range(1, USER_COUNT, 2))
        wait_until(lambda: server.run_psql("SELECT contact FROM location ORDER BY 1").split()
                   == expected, "the expiry of the other contacts")
    assert "ERROR" not in (tmp_path / "kamailio.log").read_text()


def send_radius_request(port, kind, attributes, timeout=30):
    """Send the request once, and return the type and the attributes of the reply, if any."""
    text = ", ".join(f"{name.replace('_', '-')} = {value}" for name, value in attributes.items())
    output = run_program(["radclient", "-x", "-r", 1, "-t", timeout, f"127.0.0.1:{port}", kind,
                          "secret"], False, input=f"NAS-IP-Address = 127.0.0.1, {text}").stdout
    reply = output.partition("Received")[2]
    return reply.split()[0] if reply else None, dict(re.findall(r"(\S+) = (.*)", reply))


def create_radius_tables(server, expiring_tables=RADIUS_TABLES):
    if "tessdb" not in server.run_psql("SELECT version()"):
        expiring_tables = re.sub(r"WITH \(expiry_column.*\)", "", expiring_tables)
    server.run_psql(r"\i -", *(rf"\i {RADIUS_SCHEMAS}/{name}/postgresql/schema.sql"
                               for name in ("main", "ippool")), input=expiring_tables)


@contextlib.contextmanager
def run_freeradius(server, port, log_path, config_directory=APPLICATIONS):
    command = ["env", f"RUN_DIRECTORY={log_path.parent}", f"AUTHENTICATION_PORT={port}",
               f"ACCOUNTING_PORT={port + 1}", f"CONNECTION_STRING={server.get_connection_string()}",
               "/usr/sbin/freeradius", "-f", "-d", config_directory, "-l", "stdout"]
    with run_server(command, log_path):
        wait_until(lambda: "Ready to process" in log_path.read_text(), "FreeRADIUS")
        yield


def is_record_acknowledged(port, status, session_id, timeout=30, **attributes):
    attributes |= {"Acct_Status_Type": status, "Acct_Session_Id": session_id, "User_Name": "user",
                   "Framed_IP_Address": "10.0.0.1"}
    return send_radius_request(port + 1, "acct", attributes, timeout)[0] == "Accounting-Response"


requires_radius_files = pytest.mark.skipif(not os.access(RADIUS_SCHEMAS, os.R_OK),
                                           reason="its files require root")


@requires_radius_files
def test_freeradius(database, free_port, tmp_path):
    server, kill_nodes = database
    create_radius_tables(server)
    users = range(USER_COUNT)
    server.run_psql(
        "INSERT INTO radcheck (username, attribute, op, value) VALUES " + ", ".join(
            f"('user{index}', 'Cleartext-Password', ':=', 'secret{index}')" for index in users),
        "INSERT INTO radusergroup (username, groupname) SELECT username, 'gold' FROM radcheck",
        "INSERT INTO radgroupcheck (groupname, attribute, op, value) VALUES "
        "('gold', 'Pool-Name', ':=', 'main'), ('gold', 'Simultaneous-Use', ':=', '2')",
        "INSERT INTO radgroupreply (groupname, attribute, value) VALUES "
        "('gold', 'Session-Timeout', '900')",
        "INSERT INTO radippool (pool_name, framedipaddress, expiry_time) VALUES " + ", ".join(
            f"('main', '10.0.0.{index + 1}', '2000-01-01')" for index in users))

    def send_accounting(status, **attributes):
        assert send_radius_request(free_port + 1, "acct", {
            "Acct_Status_Type": status, **attributes})[0] == "Accounting-Response"

    def serve_user(index):
        user = {"User_Name": f"user{index}", "NAS_Port": index}
        assert send_radius_request(
            free_port, "auth", user | {"User_Password": "wrong"})[0] == "Access-Reject"
        kind, reply = send_radius_request(
            free_port, "auth", user | {"User_Password": f"secret{index}"})
        assert (kind, reply["Session-Timeout"]) == ("Access-Accept", "900")
        session = user | {"Acct_Session_Id": index, "Framed_IP_Address": reply["Framed-IP-Address"]}
        send_accounting("Start", **session, Event_Timestamp=1_700_000_000)
        send_accounting("Interim-Update", **session, Event_Timestamp=1_700_000_060,
                        Acct_Input_Gigawords=1, Acct_Input_Octets=5)
        if index % 2 == 0:
            send_accounting("Stop", **session, Event_Timestamp=1_700_000_090, Acct_Input_Octets=7)
        return reply["Framed-IP-Address"]

    log_path = tmp_path / "radiusd.log"
    with run_freeradius(server, free_port, log_path):
        assert len(set(serve_users(serve_user, kill_nodes))) == USER_COUNT
        send_accounting("Accounting-Off", Event_Timestamp=1_700_000_100)
    assert server.run_psql(
        "SELECT acctsessiontime, acctinterval, acctinputoctets, count(*) FROM radacct "
        "GROUP BY 1, 2, 3 ORDER BY 1", "SELECT count(*) FROM radpostauth",
        "SELECT count(*) FROM radippool WHERE expiry_time <= now()").split() == [
            f"90|60|7|{USER_COUNT // 2}", f"100|60|{2**32 + 5}|{USER_COUNT // 2}",
            str(USER_COUNT), str(USER_COUNT)]
    assert "Error" not in log_path.read_text()


def fill_memory(server):
    with psycopg.connect(server.get_connection_string(), autocommit=True) as connection:
        connection.execute("CREATE TABLE filler (data text)")
        for row_bytes in (100_000, 3000, 1):
            failure_count = 0
            while failure_count < 100:
                try:
                    connection.execute("INSERT INTO filler VALUES (%s)", ["x" * row_bytes])
                except psycopg.errors.OutOfMemory:
                    failure_count += 1


@requires_radius_files
def test_freeradius_acknowledges_only_stored_records(start_cluster, free_port, tmp_path):
    cluster = start_cluster(node_count=2, settings={"transaction.memory_limit_bytes": 16 << 20})
    statuses = ["Start", "Interim-Update", "Stop"]
    records = [(status, index) for index, status in enumerate(statuses * 6)]

    def send_records(timeout):
        # The added attributes make an update need memory too.
        with concurrent.futures.ThreadPoolExecutor(len(records)) as pool:
            return list(pool.map(lambda record: is_record_acknowledged(
                free_port, *record, timeout, Acct_Input_Octets=7, Connect_Info="x" * 250,
                Framed_IPv6_Address="2001:db8:1111:1111:1111:1111:1111:1111"), records))

    with open_gateway(cluster) as server:
        create_radius_tables(server)
        count_records = "SELECT count(*), sum(acctinputoctets), count(acctstoptime) FROM radacct"
        with run_freeradius(server, free_port, tmp_path / "radiusd.log"):
            assert all(is_record_acknowledged(free_port, "Start", index) for index in (1, 2))
            fill_memory(server)
            acknowledged_ids = set(itertools.compress(itertools.count(), send_records(2)))
            # No new row fits, but the update of one of the two sessions may.
            updated_ids = server.run_psql(
                "SELECT acctsessionid FROM radacct WHERE acctinputoctets = 7").split()
            assert acknowledged_ids <= set(map(int, updated_ids))
            assert server.run_psql("SELECT count(*) FROM radacct") == "2"
            server.run_psql("DELETE FROM filler")
            assert all(send_records(30))
            assert server.run_psql(count_records) == "18|84|6"
            assert is_record_acknowledged(free_port, "Interim-Update", 2)  # After its Stop.
            for _ in ("with open sessions", "without any"):
                assert is_record_acknowledged(free_port, "Accounting-On", 0)
            assert server.run_psql(count_records) == "18|84|18"
            server.run_psql("DROP TABLE radacct")
            assert not is_record_acknowledged(free_port, "Accounting-On", 0, timeout=1)


@requires_radius_files
def test_freeradius_session_expires_after_its_last_record(gateway, free_port, tmp_path):
    create_radius_tables(gateway, RADIUS_TABLES.replace("30 days", "1 second"))
    gateway.run_psql(
        "INSERT INTO radacct (acctsessionid, acctuniqueid, nasipaddress, expires_at) VALUES "
        + ", ".join(f"('{key}', '127.0.0.1=2C{key}', '127.0.0.1', NULL)" for key in (1, 2, 3)))
    with run_freeradius(gateway, free_port, tmp_path / "radiusd.log"):
        for session_id, status in enumerate(["Start", "Interim-Update", "Stop"]):
            assert is_record_acknowledged(free_port, status, session_id)
    wait_until(lambda: gateway.run_psql("SELECT acctsessionid FROM radacct") == "3",
               "the expiry of the sessions that had a record", 30)


@requires_radius_files
@pytest.mark.parametrize("lease_module", ["sqlippool", "update_leases"])
def test_freeradius_accounting_on_renews_sessions_and_releases_all_leases(
        gateway, free_port, tmp_path, lease_module):
    (tmp_path / "radiusd.conf").write_text(
        (APPLICATIONS / "radiusd.conf").read_text().replace("update_leases", lease_module)
        .replace("../../..", str(PROJECT_DIRECTORY)))
    create_radius_tables(gateway)
    gateway.run_psql(
        "COPY radacct (acctsessionid, acctuniqueid, nasipaddress, acctstarttime, expires_at) "
        "FROM STDIN",
        input="".join(f"{key}\t{key}\t127.0.0.1\t2021-06-01\t\\N\n" for key in range(33_000)))
    gateway.run_psql(
        "COPY radippool (pool_name, framedipaddress, nasipaddress, expiry_time) FROM STDIN",
        input="main\t10.0.0.1\t127.0.0.2\t2100-01-01\n"
        + "main\t10.0.0.1\t127.0.0.1\t2100-01-01\n" * 33_000)
    with run_freeradius(gateway, free_port, tmp_path / "radiusd.log", tmp_path):
        assert is_record_acknowledged(free_port, "Accounting-On", 0)
    assert gateway.run_psql(
        "SELECT DISTINCT nasipaddress FROM radippool WHERE expiry_time > now()",
        "SELECT DISTINCT expires_at > acctstoptime + interval '29 days' AND acctsessiontime = "
        "extract(epoch FROM acctstoptime - acctstarttime) FROM radacct").split() == [
            "127.0.0.2", "t"]


@pytest.mark.parametrize("script", [
    "oltp_delete", "oltp_insert", "oltp_point_select", "oltp_read_only", "oltp_read_write",
    "oltp_update_index", "oltp_update_non_index", "oltp_write_only", "select_random_points",
    "select_random_ranges"])
def test_sysbench(gateway, script):
    gateway.run_sysbench(script, "prepare", "--table-size=3000")
    assert gateway.run_psql("SELECT count(*), max(id) FROM sbtest1") == "3000|3000"
    output = gateway.run_sysbench(script, "run", "--table-size=3000", "--threads=4", "--events=100")
    assert re.search(r"transactions: +100 ", output)
    if script in ("oltp_read_write", "oltp_write_only"):  # They insert each row that they delete.
        assert gateway.run_psql("SELECT count(*) FROM sbtest1 WHERE k >= 0") == "3000"
    gateway.run_sysbench(script, "cleanup")
