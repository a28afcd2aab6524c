"""Measures the longest waits behind the proxy, each time that a node is lost.

Usage: target/clients/bin/python tests/clients/proxy_waits.py [PROXY_URL SECONDS]

Beside the stock pools, thirty witnesses pay on connections of their own, and learn from each reply
which node they are on. With no arguments, it starts a cluster of $BATON and strikes each node in
each way. The cuts need nft and root. With a URL it strikes nothing, and the faults are up to you.
"""

import os
import re
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import count, pairwise
from pathlib import Path
from typing import NamedTuple

import psycopg

from cluster import Node, baton_up, nodes_of
from paying import Payers, paying
from test_proxy import await_whole, frozen, proxy_of, restart

WITNESSES = 30
PAY = """WITH paid AS (UPDATE wallets SET balance = balance + 1 WHERE id = %(n)s %% 100)
    INSERT INTO ledger VALUES ('witness', %(n)s, 1) RETURNING baton_node_id()"""


class Wait(NamedTuple):
    ended: float
    ms: float
    node: int = 0


class Tick(NamedTuple):
    at: float
    # Each member's node and life.
    members: set[tuple[int, int]]
    # How much each pool has printed.
    printed: dict[str, int]


def witness(proxy: Node, number: int, is_over: threading.Event) -> list[Wait]:
    waits, invoices = [], count(number, WITNESSES)
    with psycopg.connect(proxy.url(), autocommit=True) as db:
        while not is_over.wait(0.02):
            began = time.time()
            node = db.execute(PAY, {"n": next(invoices)}).fetchall()[0][0]
            waits.append(Wait(time.time(), (time.time() - began) * 1000, node))
    return waits


def follow(payers: Payers, is_over: threading.Event) -> list[Tick]:
    ticks, names = [], [name for name in payers.processes if name != "pgbench"]
    with psycopg.connect(payers.server.url(), autocommit=True) as db:
        while not is_over.wait(0.1):
            members = db.execute("SELECT id, life FROM baton_nodes").fetchall()
            printed = {name: (payers.folder / f"{name}.out").stat().st_size for name in names}
            ticks.append(Tick(time.time(), {(row[0], row[1]) for row in members}, printed))
    return ticks


def report(payers: Payers, ticks: list[Tick], witnesses: list[list[Wait]]) -> None:
    log = map(str.split, next(payers.folder.glob("pgbench_log.*")).read_text().splitlines())
    pgbench = [Wait(int(it[4]) + int(it[5]) / 1e6, int(it[2]) / 1000) for it in log]

    def longest(waits: list[Wait]) -> str:
        return f"{max(wait.ms for wait in waits):.0f}" if waits else "none"

    for at, (before, tick) in enumerate(pairwise(ticks)):
        if not (lost := {node for node, _ in before.members - tick.members}):
            continue
        first, last = ticks[max(at - 5, 0)], ticks[min(at + 15, len(ticks) - 1)]
        groups: dict[str, list[Wait]] = {"its witnesses": [], "the others": [], "pgbench": []}
        for waits in [*witnesses, pgbench]:
            near = [wait for wait in waits if first.at <= wait.ended <= last.at]
            side = "its witnesses" if any(wait.node in lost for wait in near) else "the others"
            groups["pgbench" if waits is pgbench else side] += near
        for name, start in first.printed.items():
            lines = payers.output(name)[start : last.printed[name]].splitlines()[1:-1]
            groups[name] = [Wait(tick.at, int(line.split()[1])) for line in lines]
        figures = ", ".join(f"{name} {longest(waits)}" for name, waits in groups.items())
        print(f"{time.strftime('%T', time.localtime(tick.at))} node {lost}, ms: {figures}")


@contextmanager
def measuring(proxy: Node) -> Iterator[None]:
    is_over = threading.Event()
    with tempfile.TemporaryDirectory() as folder, ThreadPoolExecutor(WITNESSES + 1) as threads:
        with paying(proxy, Path(folder)) as payers:
            ticks = threads.submit(follow, payers, is_over)
            running = [threads.submit(witness, proxy, it, is_over) for it in range(WITNESSES)]
            try:
                time.sleep(5)
                yield
            finally:
                is_over.set()
            witnesses = [it.result() for it in running]
            assert payers.stored("witness") == sum(map(len, witnesses))
        report(payers, ticks.result(), witnesses)
        print(proxy.psql("SELECT count(*) || ' payments, each stored once' FROM ledger"))


def strike(nodes: list[Node]) -> None:
    def freeze(node: Node) -> None:
        with frozen(nodes, node):
            time.sleep(1)

    def cut(node: Node) -> None:
        """Drops all packets to and from the sockets that it has."""
        owned = rf":(\d+) +\S+ +users:.*pid={node.pid()},"
        ports = ",".join(set(re.findall(owned, node.run("ss", "-Hanptu"))))
        drops = "".join(f"iif lo th {end} {{ {ports} }} drop; " for end in ["sport", "dport"])
        node.run(
            "nft", f"table inet cut {{ chain c {{ type filter hook input priority 0; {drops}}}; }}"
        )
        try:
            time.sleep(2)
        finally:
            subprocess.run(["nft", "delete table inet cut"], check=True)
        await_whole(nodes)

    def kill_all(_: Node) -> None:
        restart(nodes, [nodes[0].storage_pid(0), *(it.pid() for it in nodes)], signal.SIGKILL)

    faults: dict[str, Callable[[Node], None]] = {
        "kill": lambda node: restart(nodes, [node.pid()], signal.SIGKILL),
        "freeze": freeze,
        "cut": cut,
        "rolling restart": lambda node: restart(nodes, [node.pid()], signal.SIGTERM),
        "everything": kill_all,
    }
    for name, fault in faults.items():
        print(time.strftime("%T"), name, flush=True)
        for node in nodes:
            fault(node)
            # The sessions spread out again meanwhile.
            time.sleep(3)


if __name__ == "__main__":
    if sys.argv[1:]:
        with measuring(nodes_of(sys.argv[1])[0]):
            time.sleep(int(sys.argv[2]))
    else:
        os.environ["BATON_ENCRYPT_LOOPBACK"] = "1"
        with baton_up() as cluster, measuring(proxy_of(cluster)[0]):
            strike(cluster)
