"""The HTTP endpoints and the alert rules, with a real Prometheus."""

import contextlib
import json
import re
import urllib.error
import urllib.parse
import urllib.request

import pytest

from harness.bench import load_workload, run_workload
from harness.cluster import ARBITRATOR
from harness.programs import PROJECT_DIRECTORY, kill_program, run_program, start_program
from harness.sql_servers import open_gateway
from harness.waiting import wait_until

RULES_PATH = PROJECT_DIRECTORY / "packaging/prometheus/alerts.yml"


def fetch_url(port, path):
    """Return the status code and the body, or (None, "") if nothing listens."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        response = opener.open(f"http://127.0.0.1:{port}{path}")
    except urllib.error.HTTPError as error:
        response = error
    except urllib.error.URLError:
        return None, ""
    with response:
        return response.status, response.read().decode()


class Prometheus:
    """Scrapes a cluster and evaluates the packaged rules four times a second."""

    def __init__(self, cluster, port):
        self._port = port
        targets = [f"127.0.0.1:{cluster.get_metrics_port(node_id)}"
                   for node_id in cluster.process_ids]
        config_path = cluster.directory / "prometheus.json"
        config_path.write_text(json.dumps({
            "global": {"scrape_interval": "500ms", "evaluation_interval": "250ms"},
            "rule_files": [str(RULES_PATH)],
            "scrape_configs": [{"job_name": "tessdb", "static_configs": [{"targets": targets}]}],
        }))
        process = start_program(
            ["prometheus", "--config.file", config_path, f"--web.listen-address=127.0.0.1:{port}",
             "--storage.tsdb.path", cluster.directory / "prometheus"],
            cluster.directory / "prometheus.log")
        cluster.cleanup.callback(kill_program, process)
        wait_until(lambda: fetch_url(port, "/-/ready")[0] == 200, "Prometheus to start")
        wait_until(lambda: len(self.run_query("up == 1")) == len(targets), "the first scrapes")

    def run_query(self, expression):
        _, body = fetch_url(self._port, "/api/v1/query?query=" + urllib.parse.quote(expression))
        return json.loads(body)["data"]["result"]

    def wait_for_alerts(self, *names):
        """Wait until exactly these alerts are pending or firing."""
        def get_alert_names():
            return {alert["metric"]["alertname"] for alert in self.run_query("ALERTS")}

        wait_until(lambda: get_alert_names() == {*names}, f"the alerts {names}", 60)


def test_alerts_follow_the_state_of_the_cluster(start_cluster, free_port):
    cluster = start_cluster(settings={"transaction.memory_limit_bytes": "32MiB"})
    prometheus = Prometheus(cluster, free_port)
    load_workload(cluster, 1000)
    run_workload(cluster, 1000, 1)
    assert prometheus.run_query(
        "histogram_quantile(0.99, sum by (le) "
        "(rate(tessdb_request_latency_microseconds_bucket[1m]))) > 0")
    prometheus.wait_for_alerts()

    cluster.kill_nodes(1)
    prometheus.wait_for_alerts("TessdbProcessDown", "TessdbRedundancyLost")
    cluster.kill_nodes(2, 3, ARBITRATOR)
    wait_until(lambda: prometheus.run_query('ALERTS{alertname="TessdbNotServing"}'))
    cluster.start_nodes(1, 2, 3, ARBITRATOR)
    cluster.wait_until_live()
    cluster.kill_nodes(ARBITRATOR)
    prometheus.wait_for_alerts("TessdbProcessDown", "TessdbArbitratorLost")
    cluster.start_nodes(ARBITRATOR)
    result = cluster.run_command("bench", "load", "--workload", "tatp", "--subscribers", 1_000_000,
                                 check=False)
    assert "out_of_memory" in result.stderr
    prometheus.wait_for_alerts("TessdbMemoryHigh", "TessdbMemoryFull")
    cluster.kill_nodes(*cluster.process_ids)
    wait_until(lambda: prometheus.run_query('ALERTS{alertname="TessdbNotServing"}'))


def test_rules_pass_their_unit_tests():
    result = run_program(["promtool", "test", "rules", RULES_PATH.with_name("alerts_test.yml")])
    assert "SUCCESS" in result.stdout


def test_rules_use_exported_metrics_and_have_runbook_sections(cluster, free_port):
    rules = RULES_PATH.read_text()
    reference = (PROJECT_DIRECTORY / "docs/reference/metrics.md").read_text()
    documentation = ((PROJECT_DIRECTORY / "docs/manual/monitoring.md").read_text()
                     + reference.split("## Metrics that appear later")[0])
    load_workload(cluster, 100)
    run_workload(cluster, 100, 0.1)
    with open_gateway(cluster, arguments=["--metrics-port", free_port]) as gateway:
        gateway.run_psql("SELECT 1")
        wait_until(lambda: "last_contact" in fetch_url(free_port, "/metrics")[1])
        metrics = "".join(fetch_url(port, "/metrics")[1]
                          for port in (cluster.get_metrics_port(1), free_port))
    assert re.search(r"tessdb_gateway_statements_total\S+ 1\n", metrics)
    used_names = set(re.findall(r"tessdb_\w+", rules + documentation))
    assert used_names - set(re.findall(r"tessdb_\w+", metrics)) == set()
    runbook = (PROJECT_DIRECTORY / "docs/manual/runbook.md").read_text()
    assert re.findall(r"## (Tessdb\w+)", runbook) == re.findall(r"alert: (\w+)", rules)


@pytest.mark.sanitizer
def test_node_is_healthy_but_not_ready_without_a_quorum(cluster):
    port = cluster.get_metrics_port(1)
    cluster.wait_until_healthy()
    assert fetch_url(port, "/ready") == (200, "ok\n")
    assert fetch_url(cluster.get_metrics_port(ARBITRATOR), "/ready") == (200, "ok\n")
    assert fetch_url(port, "/cluster.toml")[0] == 404
    cluster.kill_nodes(3, 4)
    wait_until(lambda: fetch_url(port, "/ready")[0] == 503, "the loss of the quorum")
    assert fetch_url(port, "/health") == (200, "ok\n")


def try_make_directory(path):
    with contextlib.suppress(FileExistsError):
        path.mkdir()
    return path.is_dir()


@pytest.mark.parametrize("process_id", [ARBITRATOR, 1])
def test_process_without_its_mirror_is_not_ready_until_it_has_created_it(cluster, process_id):
    def get_reason():
        status = cluster.get_status()
        return [status["arbitrator"], *status["nodes"]][process_id]["reason"]

    port = cluster.get_metrics_port(process_id)
    cluster.wait_until_healthy()
    path = wait_until(lambda: next((path for path in cluster.list_shared_memory(process_id)
                                    if path.suffix == ".votes"), None))
    partial_path = path.with_name(path.name + ".partial")
    wait_until(lambda: try_make_directory(partial_path))  # No file of that name can be created.
    try:
        path.unlink(missing_ok=True)
        wait_until(lambda: "/dev/shm" in fetch_url(port, "/ready")[1], "the reason of /ready")
        wait_until(lambda: "/dev/shm" in get_reason(), "the reason of the status")
        wait_until(lambda: "/dev/shm" in cluster.run_command("status", check=False).stdout)
        assert 'tessdb_incomplete_mirrors{thread="control"} 1\n' in fetch_url(port, "/metrics")[1]
    finally:
        partial_path.rmdir()
    wait_until(lambda: fetch_url(port, "/ready")[0] == 200, "the readiness")
    assert path.exists()
