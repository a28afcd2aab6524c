"""pgbench and sysbench, on all nodes at once."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from cluster import Node, baton_up, own_processes

MODES = ["simple", "extended", "prepared"]
SUMS = """
SELECT sum(abalance) FROM pgbench_accounts;
SELECT sum(tbalance) FROM pgbench_tellers;
SELECT sum(bbalance) FROM pgbench_branches;
SELECT sum(delta) FROM pgbench_history;
"""


def keep_books(nodes: list[Node], scale: int, modes: list[str]) -> None:
    def run_everywhere(script: str) -> None:
        def run(node: Node) -> None:
            for mode in modes:
                report = node.run("pgbench", "-n", "-M", mode, "-b", script, "-c", "4", "-t", "100")
                assert "actually processed: 400/400" in report

        with ThreadPoolExecutor() as pool:
            list(pool.map(run, nodes))

    nodes[0].run("pgbench", "-i", "-s", str(scale))
    run_everywhere("tpcb-like")
    assert len(set(nodes[1].psql(SUMS).split())) == 1
    run_everywhere("simple-update")
    run_everywhere("select-only")
    accounts, _, _, history = nodes[2].psql(SUMS).split()
    assert accounts == history
    assert int(nodes[0].psql("SELECT count(*) FROM pgbench_history")) == 2400 * len(modes)


@pytest.mark.parametrize("mode", MODES)
def test_pgbench_on_a_few_hot_rows(nodes: list[Node], mode: str) -> None:
    keep_books(nodes, 2, [mode])


@own_processes
def test_pgbench_on_far_more_data_than_the_caches_hold() -> None:
    with baton_up() as nodes:
        keep_books(nodes, 100, MODES)
        assert max(node.memory("VmHWM") for node in nodes) < 300 * 1024


def test_sysbench_read_write(nodes: list[Node]) -> None:
    def sysbench(node: Node, *arguments: str) -> str:
        return node.run(
            "sysbench",
            "oltp_read_write",
            "--db-driver=pgsql",
            f"--pgsql-host={node.host}",
            f"--pgsql-port={node.port}",
            f"--pgsql-user={node.user}",
            f"--pgsql-db={node.database}",
            "--tables=2",
            "--table-size=10000",
            *arguments,
        )

    sysbench(nodes[0], "prepare")
    with ThreadPoolExecutor() as pool:
        run = ["--threads=4", "--events=300", "--time=0", "--rand-type=uniform", "run"]
        for report in pool.map(lambda node: sysbench(node, *run), nodes):
            assert "transactions: 300 " in " ".join(report.split())
    through_the_index = "SELECT count(*) FROM sbtest1 WHERE k BETWEEN 0 AND 1000000"
    counts = nodes[1].psql(f"SELECT count(*) FROM sbtest1; {through_the_index}")
    assert counts == "10000\n10000\n"
    sysbench(nodes[2], "cleanup")
    assert nodes[0].psql(r"\dt") == ""
