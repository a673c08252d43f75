"""`tessdb status --json` has the fields that docs/reference/commands.md lists."""


def test_json_has_the_witness_log_of_an_absent_node(cluster):
    cluster.kill_nodes(1)
    status = cluster.wait_for_status(lambda status: status["nodes"][0].get("witness_log"),
                                     "the usage of the witness log")
    assert "metrics" not in status["nodes"][1]
