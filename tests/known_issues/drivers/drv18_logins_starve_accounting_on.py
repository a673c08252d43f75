"""DRV18 (APP4, TX21): FreeRADIUS must release a NAS's leases if it acknowledges its Accounting-On.

A NAS with 24,000 leases restarts: it sends Accounting-On, and its users log in again, four at a
time. One attempt of the UPDATE may succeed by chance, so there are several rounds. The control has
no logins.
"""

import concurrent.futures
import ipaddress
import itertools
import threading

import radius_support
import support
from known_issues.reproduction import IS_CONTROL, exit_with_verdict

LEASE_COUNT = 24_000
FREE_COUNT = 6000
ROUND_COUNT = 8


def load_pool(server):
    server.run_psql("TRUNCATE radippool")
    with support.connect(server) as connection, connection.cursor().copy(
            "COPY radippool (pool_name, framedipaddress, expiry_time, nasipaddress, pool_key, "
            "username) FROM STDIN") as copy:
        for number in range(LEASE_COUNT + FREE_COUNT):
            lease = (("2100-01-01", "127.0.0.1", 100_000 + number, "earlier")
                     if number < LEASE_COUNT else ("2021-06-01", "", "", ""))
            copy.write_row(("main", ipaddress.ip_address("100.64.0.1") + number, *lease))


def restart_nas(port):
    """Return the reply to Accounting-On, and the number of concurrent logins."""
    nas_ports, has_reply = itertools.count(), threading.Event()

    def send_logins():
        while not has_reply.wait(0.005):
            radius_support.send_login(port, next(nas_ports))

    with concurrent.futures.ThreadPoolExecutor() as executor:
        senders = [executor.submit(send_logins) for _ in range(0 if IS_CONTROL else 4)]
        try:
            has_reply.wait(0.5)
            reply = radius_support.send_accounting(port, "Acct-Status-Type = Accounting-On")
        finally:
            has_reply.set()
        for sender in senders:
            sender.result()
    return reply, next(nas_ports)


def check():
    with support.open_test_cluster() as cluster, support.open_test_gateway(cluster) as gateway:
        server = gateway.server
        radius_support.create_tables(server, cluster.directory)
        with radius_support.open_freeradius(server, cluster.directory) as port:
            for round_index in range(ROUND_COUNT):
                load_pool(server)
                reply, login_count = restart_nas(port)
                lease_count = int(server.run_psql("SELECT count(*) FROM radippool WHERE username = "
                                                  "'earlier' AND expiry_time > '2099-01-01'"))
                if lease_count > 0:
                    break
    return (reply, lease_count) == ("Accounting-Response", 0), (
        f"expected Accounting-Response and 0 of {LEASE_COUNT} earlier leases, got {reply} "
        f"and {lease_count} in round {round_index + 1}, with {login_count} concurrent logins")


exit_with_verdict(check)
