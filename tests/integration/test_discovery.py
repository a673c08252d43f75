"""A configuration file stays usable while it names one process that still exists."""

from harness.cluster import ARBITRATOR
from harness.placement_scenarios import prepare_resize, reconfigure_cluster
from harness.sql_servers import open_gateway


def test_programs_find_the_nodes_through_the_arbitrator(start_cluster):
    cluster = start_cluster(node_count=2, spare_node_count=2)
    outdated_config = cluster.config_path.read_text()
    cluster.run_command("table", "create", "item", "--column", "id:int64", "--primary-key", "id")
    for node_count in (4, 2):
        reconfigure_cluster(cluster, prepare_resize(cluster, node_count))
    cluster.config_path.write_text(outdated_config)

    cluster.run_command("import", "item", "-", input="id\n7\n")
    assert "item: 1 rows" in cluster.run_command("backup", cluster.directory / "full.backup").stdout
    with open_gateway(cluster) as gateway:
        assert gateway.run_psql("SELECT id FROM item") == "7"


def test_arbitrator_with_an_empty_disk_finds_nodes_that_its_file_lacks(start_cluster):
    cluster = start_cluster(node_count=2, spare_node_count=2, wait_timeout_seconds=40)
    outdated_config = cluster.config_path.read_text()
    for node_count in (4, 2):
        reconfigure_cluster(cluster, prepare_resize(cluster, node_count))
    cluster.kill_nodes(ARBITRATOR)
    cluster.erase_disks(ARBITRATOR)
    cluster.config_path.write_text(outdated_config)
    cluster.start_nodes(ARBITRATOR)
    cluster.wait_until_live()
