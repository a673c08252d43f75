"""The checks of `cluster reconfigure`, and the memory of workers with unequal partitions."""


def import_records(cluster, accounts, check=True):
    """Import a row of 10 KB for each element of `accounts`, the partition keys."""
    cluster.run_command("table", "create", "record", "--column", "account:int64", "--column",
                        "id:int64", "--column", "note:text", "--primary-key", "account,id",
                        "--partition-key", "account", check=False)
    rows = "".join(f"{account},{index},{'x' * 10_000}\n" for index, account in enumerate(accounts))
    return cluster.run_command("import", "record", "-", input="account,id,note\n" + rows,
                               check=check)


def test_workers_share_the_memory_limit_by_the_sizes_of_their_partitions(start_cluster):
    cluster = start_cluster(node_count=2, worker_count=2,
                            settings={"transaction.memory_limit_bytes": "64MiB"})
    import_records(cluster, [0] * 4200)
    import_records(cluster, range(1, 100))
    assert "out_of_memory" in import_records(cluster, range(100, 3000), check=False).stderr


def test_new_replica_must_stay_below_its_memory_share(start_cluster):
    cluster = start_cluster(node_count=2, spare_node_count=1,
                            settings={"placement.load_interval": "100ms"})
    import_records(cluster, range(3000))
    cluster.wait_for_durable_epochs()
    [node_id] = cluster.add_nodes(1, group_id=0)
    cluster.config_path.write_text('transaction.memory_limit_bytes = "33MiB"\n'
                                   + cluster.config_path.read_text())
    cluster.start_nodes(node_id)
    result = cluster.run_command("cluster", "reconfigure", "--no-wait", check=False)
    assert "memory limit of node 3 is 33 MiB" in result.stderr


def test_third_replica_can_be_deleted_from_the_file(start_cluster):
    cluster = start_cluster(node_count=3, replica_count=3)
    cluster.remove_nodes(2)
    cluster.run_command("cluster", "reconfigure")
    assert cluster.wait_for_exit(2) == 0


def test_retirement_names_the_arbitrator_that_it_awaits(start_cluster):
    cluster = start_cluster(node_count=3, replica_count=3)
    cluster.remove_nodes(3)
    cluster.run_command("cluster", "reconfigure", "--dry-run")  # Waits for the sizes.
    cluster.kill_nodes(0)
    result = cluster.run_command("cluster", "reconfigure", "--timeout", 2, check=False)
    assert "the arbitrator to become live" in result.stderr
    cluster.start_nodes(0)
    assert cluster.wait_for_exit(3) == 0


def test_node_id_far_above_the_highest_is_refused(start_cluster):
    cluster = start_cluster(node_count=2, spare_node_count=1)
    cluster.add_nodes(1, group_id=0)
    cluster.config_path.write_text(cluster.config_path.read_text().replace("id = 3", "id = 9001"))
    result = cluster.run_command("cluster", "reconfigure", "--dry-run", check=False)
    assert "node 9001 and group 0; expected at most 1026" in result.stderr


def test_high_node_ids_of_a_new_cluster_are_refused(start_cluster):
    cluster = start_cluster(node_count=2, initialize=False)
    cluster.config_path.write_text(cluster.config_path.read_text().replace("id = ", "id = 900"))
    result = cluster.run_command("cluster", "init", "--timeout", 1, check=False)
    assert "node 9002 and group 4500; expected at most 1026" in result.stderr
