"""Measures the longest wait of each stock pool behind the proxy, in each kind of fault.

Usage: BATON=target/release/baton target/clients/bin/python tests/clients/proxy_waits.py
"""

import os
import signal
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from cluster import Node, baton_up
from paying import Payers, paying
from test_proxy import frozen, proxy_of, restart


def measure(payers: Payers, fault: Callable[[Node], None], nodes: list[Node]) -> str:
    """Strikes each node in turn, once the sessions have spread out again."""
    names = [name for name in payers.processes if name != "pgbench"]
    before = {name: payers.output(name).count("\n") for name in names}
    for node in nodes:
        fault(node)
        time.sleep(1.5)
    waits = {name: payers.output(name).splitlines()[before[name] : -1] for name in names}
    return ", ".join(f"{name} {max(int(it.split()[1]) for it in waits[name])}" for name in names)


def main(nodes: list[Node], folder: Path) -> None:
    def freeze(node: Node) -> None:
        with frozen(nodes, node):
            time.sleep(1)

    def kill_all(_: Node) -> None:
        restart(nodes, [nodes[0].storage_pid(0), *(it.pid() for it in nodes)], signal.SIGKILL)

    faults: dict[str, Callable[[Node], None]] = {
        "no fault": lambda _: None,
        "kill": lambda node: restart(nodes, [node.pid()], signal.SIGKILL),
        "freeze": freeze,
        "rolling restart": lambda node: restart(nodes, [node.pid()], signal.SIGTERM),
        "everything": kill_all,
    }
    with paying(proxy_of(nodes)[0], folder) as payers:
        for name, fault in faults.items():
            print(f"{name}, ms: {measure(payers, fault, nodes)}")


if __name__ == "__main__":
    os.environ["BATON_ENCRYPT_LOOPBACK"] = "1"
    with baton_up() as cluster, tempfile.TemporaryDirectory() as scratch:
        main(cluster, Path(scratch))
