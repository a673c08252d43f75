"""RST5, EXIT1 and EXIT7: a successor that has not saved its predecessor's mirror exits with code 1.

Both nodes of group 0 get SIGKILL. Their successors start while their host names do not resolve, as
pods do before their DNS records exist, and get SIGTERM. A host whose node has exited with code 0
restarts, which removes its files in /dev/shm. Control: the names resolve.
"""

import time

from harness.network import Network
from reproductions.common import run_reproduction
from reproductions.restarts.support import (Writer, check_acknowledged_commits, create_tables,
                                            enter_mount_namespace, run_program, start_cluster,
                                            terminate_nodes)


class NamedNetwork(Network):
    def get_address(self, host):
        return f"db{host}.test"


def check_promise(directory, is_control):
    hosts_path = directory / "hosts"
    name_service_path = directory / "nsswitch.conf"

    def write_hosts(*node_ids):
        hosts_path.write_text("".join(f"127.0.0.1 db{node_id}.test\n" for node_id in node_ids))

    write_hosts(*range(5))
    name_service_path.write_text("hosts: files\n")
    enter_mount_namespace()  # No other process sees these two files.
    run_program(["mount", "--bind", hosts_path, "/etc/hosts"])
    run_program(["mount", "--bind", name_service_path, "/etc/nsswitch.conf"])
    with start_cluster(directory, network=NamedNetwork()) as cluster:
        create_tables(cluster)
        writer = Writer(cluster, 3000)
        time.sleep(1.5)
        cluster.pause_and_kill_nodes(1, 2)
        if not is_control:
            write_hosts(0, 3, 4)
        cluster.start_nodes(1, 2)
        time.sleep(2)
        exit_codes = terminate_nodes(cluster, 1, 2)
        for node_id, exit_code in zip((1, 2), exit_codes):
            if exit_code == 0:
                cluster.erase_shared_memory(node_id)
        write_hosts(*range(5))
        cluster.start_nodes(1, 2)
        holds, figure = check_acknowledged_commits(cluster, writer)
        return holds, f"exit codes {exit_codes}; {figure}"


run_reproduction(check_promise)
