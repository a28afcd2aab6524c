"""What a node logs of its clients' statements."""

from pathlib import Path

import pytest

from cluster import baton, free_ports, nodes_of, own_processes, wait_for

pytestmark = own_processes


def test_ddl_and_slow_statements_are_logged_without_their_constants(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("BATON_LOG_SLOW_MS", "100")
    log = tmp_path / "up.log"
    options = f"--nodes 1 --port {free_ports()} --threads 1 --cache 64MiB".split()
    with baton(log, "up", "--dir", str(tmp_path / "data"), *options):
        wait_for(log, "ready:")
        node, *_ = nodes_of(log.read_text().split("ready:")[1].split()[0])
        log = tmp_path / "data" / "node1.log"
        node.psql("CREATE USER clerk PASSWORD 'sesame';")
        node.psql("SELECT /* sesame */ pg_sleep(0.1), 'sesame';")
        wait_for(log, "CREATE USER clerk PASSWORD $1")
        wait_for(log, "SELECT pg_sleep($1), $2")
    assert "sesame" not in log.read_text()
