"""A real Prometheus runs each query of the alert rules and the dashboard in `deploy/`."""

import json
import re
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.error import URLError
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

import pytest

from cluster import HERE, Node, baton_up, eventually, free_ports, own_processes
from test_page_troubles import await_members, frozen

pytestmark = own_processes

DEPLOY = HERE.parent.parent / "deploy"
SET_UP = """CREATE TABLE t (memo text); CREATE PUBLICATION p FOR ALL TABLES;
    ALTER ROLE ALL SET max_slot_wal_keep_size = '1MB';
    SELECT pg_create_logical_replication_slot('idle', 'pgoutput');"""
# These go by the disk of the machine that runs the tests, and by how busy that is.
OF_THE_MACHINE = re.compile("Filling|FullSoon|WorkersBusy")


class Prometheus:
    def __init__(self, nodes: list[Node]) -> None:
        self.nodes, self.address = nodes, f"127.0.0.1:{free_ports()}"

    def get(self, path: str, **parameters: str) -> Any:
        url = f"http://{self.address}/api/v1/{path}?{urlencode(parameters)}"
        with build_opener(ProxyHandler({})).open(url) as reply:
            return json.load(reply)["data"]

    def values(self, query: str) -> list[float]:
        return [float(it["value"][1]) for it in self.get("query", query=query)["result"]]

    def is_scraping(self) -> bool:
        with suppress(URLError):
            return self.values("sum(up)") == [len(self.nodes)]
        return False

    def alerts(self) -> set[str]:
        """Those whose conditions hold, for however long."""
        names = {it["labels"]["alertname"] for it in self.get("alerts")["alerts"]}
        return {it.removeprefix("Baton") for it in names if not OF_THE_MACHINE.search(it)}


@pytest.fixture(scope="module")
def prometheus(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Prometheus]:
    folder: Path = tmp_path_factory.mktemp("prometheus")
    with baton_up("--storage-servers=3", "--block-servers=3") as nodes:
        server, targets = Prometheus(nodes), [f"127.0.0.1:{it.http_port()}" for it in nodes]
        config = {
            "global": {"scrape_interval": "2s", "evaluation_interval": "250ms"},
            "rule_files": [str(DEPLOY / "prometheus-rules.yaml")],
            "scrape_configs": [{"job_name": "baton", "static_configs": [{"targets": targets}]}],
        }
        (folder / "config").write_text(json.dumps(config))
        options = ["--config.file=config", "--storage.tsdb.path=data", "--log.level=warn"]
        command = ["prometheus", *options, f"--web.listen-address={server.address}"]
        with subprocess.Popen(command, cwd=folder) as process:
            try:
                nodes[0].psql(SET_UP)
                eventually(server.is_scraping)
                yield server
            finally:
                process.kill()


def test_every_query_has_an_answer(prometheus: Prometheus) -> None:
    rules = [rule for group in prometheus.get("rules")["groups"] for rule in group["rules"]]
    # Without its threshold, an alert's query has a value in a sound cluster too.
    queries = [re.sub(r" [<>=]+ [\d.]+$", "", rule["query"]) for rule in rules]
    for panel in json.loads((DEPLOY / "grafana-dashboard.json").read_text())["panels"]:
        for target in panel["targets"]:
            queries.append(
                target["expr"].replace("$job", "baton").replace("$__rate_interval", "1m")
            )
    assert len(rules) > 10 and len(queries) > len(rules) + 10

    def all_answer() -> bool:
        prometheus.nodes[0].psql("SELECT")
        # A quantile of no transactions is not a number.
        queries[:] = [it for it in queries if not any(v == v for v in prometheus.values(it))]
        print("no answer to", queries)
        return not queries

    eventually(all_answer)
    assert not [it for it in rules if it["health"] == "err"]


def test_each_trouble_raises_its_alert_and_a_sound_cluster_none(prometheus: Prometheus) -> None:
    first, _, last = prometheus.nodes
    eventually(lambda: prometheus.alerts() == set())
    for alert in "SlotBehind", "SlotLost":
        first.psql("INSERT INTO t VALUES (repeat('x', 700000))")
        eventually(lambda: alert in prometheus.alerts())  # noqa: B023
    first.psql("SELECT pg_drop_replication_slot('idle')")
    with frozen(first.storage_pid(2)):
        eventually(lambda: "ReplicaOut" in prometheus.alerts())
    with frozen(last.pid()):
        eventually(lambda: "NodeDown" in prometheus.alerts())
        assert "CannotCommit" not in prometheus.alerts()
    await_members(first, 3)
    with frozen(*(node.pid() for node in prometheus.nodes)):
        eventually(lambda: "CannotCommit" in prometheus.alerts())
