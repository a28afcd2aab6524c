"""Real Baton processes, each in a network namespace of its own, joined by a bridge."""

import json
import os
import subprocess
import urllib.request
from contextlib import suppress
from pathlib import Path
from typing import Any

SQL, PEER, HTTP, STORAGE = 5433, 7433, 8433, 6433


def shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


class Host:
    """One machine, which runs one node or one storage server."""

    def __init__(self, name: str, number: int, folder: Path) -> None:
        self.name, self.ip, self.folder = name, f"10.78.0.{number}", folder / name
        self.sql = f"{self.ip}:{SQL}"
        self.command: list[str] = []
        self.process: subprocess.Popen[bytes] | None = None
        shell(f"""
            ip netns add {name}
            ip link add {name} type veth peer name eth0 netns {name}
            ip link set {name} master hub up
            ip -n {name} address add {self.ip}/24 dev eth0
            ip -n {name} link set eth0 up
            ip -n {name} link set lo up""")

    def start(self, *options: str) -> None:
        with self.folder.with_suffix(".log").open("a") as log:
            command = ["ip", "netns", "exec", self.name, *self.command, *options]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def signal(self, number: int) -> None:
        assert self.process
        if self.process.poll() is not None:
            raise SystemExit(f"{self.name} exited by itself with {self.process.returncode}")
        self.process.send_signal(number)

    def wait(self) -> None:
        assert self.process
        self.process.wait(timeout=30)

    def ignore(self, others: list["Host"]) -> None:
        """Drops all that comes from these hosts, and from no other."""
        drops = "".join(f"ip saddr {other.ip} drop; " for other in others)
        chain = f"chain input {{ type filter hook input priority 0; {drops}}}"
        rules = f"flush ruleset\ntable ip cuts {{ {chain}; }}\n"
        command = ["ip", "netns", "exec", self.name, "nft", "--file", "-"]
        subprocess.run(command, input=rules, text=True, check=True)

    def errands(self) -> int:
        """How many pipelines this node has sent to others. 0 if it doesn't answer."""
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with suppress(OSError), direct.open(f"http://{self.ip}:{HTTP}/metrics", timeout=1) as page:
            for text in page.read().decode().splitlines():
                if text.startswith("baton_errands_total "):
                    return int(float(text.split()[1]))
        return 0


class Cluster:
    """Must be made in new network and mount namespaces, whose end removes all that it sets up."""

    def __init__(self, baton: str, folder: Path, nodes: int, mirrors: int) -> None:
        shell("""
            mount -t tmpfs none /run
            ip link add hub type bridge
            ip address add 10.78.0.254/24 dev hub
            ip link set hub up""")
        os.environ.update(BATON_SECRET=os.urandom(16).hex(), BATON_PASSWORD=os.urandom(16).hex())
        self.baton = baton
        self.nodes = [Host(f"node{n}", n, folder) for n in range(1, nodes + 1)]
        self.servers = [Host(f"storage{n}", 100 + n, folder) for n in range(1, mirrors + 1)]
        self.hosts = self.servers + self.nodes
        self.storage = ",".join(f"{server.ip}:{STORAGE}" for server in self.servers)
        for server in self.servers:
            server.command = [baton, "storage", f"--dir={server.folder}"]
            server.command += [f"--listen={server.ip}:{STORAGE}"]
            server.command += [f"--mirrors={self.storage}"] * (mirrors > 1)
            server.start("--create")
        for number, node in enumerate(self.nodes, 1):
            node.command = [baton, "node", f"--id={number}", f"--storage={self.storage}"]
            node.command += [f"--sql={node.sql}", f"--peer={node.ip}:{PEER}"]
            node.command += [f"--http={node.ip}:{HTTP}", "--cache=64MiB", "--threads=2"]
            node.start()

    def run(self, *words: str) -> subprocess.CompletedProcess[str]:
        command = [self.baton, *words, f"--storage={self.storage}"]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def status(self) -> Any:
        return json.loads(self.run("status", "--json").stdout or '{"nodes": [], "storage": []}')

    def is_whole(self) -> bool:
        status = self.status()
        in_sync = [server for server in status["storage"] if server["state"] == "in sync"]
        return (len(status["nodes"]), len(in_sync)) == (len(self.nodes), len(self.servers))

    def by_age(self) -> list[Host]:
        members = sorted(self.status()["nodes"], key=lambda member: member["life"])
        return [self.nodes[member["id"] - 1] for member in members]
