"""A configuration file stays usable while it names one process that still exists."""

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
