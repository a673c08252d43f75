"""KB10: FreeRADIUS acknowledges only the accounting records that the cluster has stored.

The site calls `-sql`, as the package's does, and the cluster is at its memory limit. Control: the
site calls `store_accounting` of examples/freeradius/accounting_policy.conf.
"""

import os

from gateway.test_applications import (APPLICATIONS, RADIUS_SCHEMAS, create_radius_tables,
                                       fill_memory, is_record_acknowledged, run_freeradius)
from harness.ports import reserve_ports
from harness.programs import PROJECT_DIRECTORY
from harness.sql_servers import open_gateway
from reproductions.common import require, run_reproduction, start_cluster


def check_promise(directory, is_control):
    require(os.access(RADIUS_SCHEMAS, os.R_OK), f"{RADIUS_SCHEMAS} is not readable")
    config = (APPLICATIONS / "radiusd.conf").read_text().replace("../../..", str(PROJECT_DIRECTORY))
    (directory / "radiusd.conf").write_text(
        config if is_control else config.replace("store_accounting", "-sql"))
    with (start_cluster(directory, node_count=2,
                        settings={"transaction.memory_limit_bytes": 16 << 20}) as cluster,
          open_gateway(cluster) as server, reserve_ports(2) as port):
        create_radius_tables(server)
        with run_freeradius(server, port, directory / "radiusd.log", directory):
            require(is_record_acknowledged(port, "Start", 1), "the first record got no response")
            fill_memory(server)
            acknowledged_count = 1 + is_record_acknowledged(port, "Start", 2, timeout=2)
        stored_count = int(server.run_psql("SELECT count(*) FROM radacct"))
    require(stored_count == 1, "the second record was stored at the memory limit")
    return acknowledged_count == stored_count, (
        f"expected {stored_count} acknowledged record, got {acknowledged_count}")


run_reproduction(check_promise)
