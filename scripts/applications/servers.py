"""Starts PostgreSQL or a Baton cluster on this machine, and reads its counters."""

import contextlib
import os
import secrets
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from pathlib import Path
from typing import Self

PASSWORD = secrets.token_hex(16)
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("PG")} | {
    "PGHOST": "127.0.0.1",
    "PGUSER": "baton",
    "PGDATABASE": "baton",
    "PGPASSWORD": PASSWORD,
    "PGSSLMODE": "disable",
    "BATON_PASSWORD": PASSWORD,
    "BATON_SECRET": PASSWORD,
}
POSTGRES_SETTINGS = """listen_addresses=127.0.0.1 unix_socket_directories= shared_buffers=2GB
    wal_buffers=64MB max_wal_size=12GB checkpoint_timeout=30min jit=off random_page_cost=1.1"""

Counters = defaultdict[str, float]


class Failure(Exception):
    pass


def tool(name: str) -> str:
    return shutil.which(name, path=os.environ.get("PG_BIN")) or name


def psql(port: int, *arguments: object) -> str:
    command = [tool("psql"), "-XAtq", "-v", "ON_ERROR_STOP=1", "-p", port, *arguments]
    done = subprocess.run(
        list(map(str, command)), env=ENVIRONMENT, capture_output=True, text=True, timeout=600
    )
    if done.returncode:
        raise Failure(done.stderr.strip())
    return done.stdout


def free_ports(count: int) -> list[int]:
    """Picks ports below those that the kernel gives to outgoing connections."""
    found = []
    for port in range(21000 + os.getpid() % 400 * 20, 32000):
        with socket.socket() as probe, contextlib.suppress(OSError):
            probe.bind(("127.0.0.1", port))
            found.append(port)
        if len(found) == count:
            return found
    raise Failure("no ports are free")


def processor_seconds(pid: int) -> float:
    """The time of a process and of all its children, living or dead."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except OSError:
        return 0
    own = sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")
    return own + sum(processor_seconds(int(child)) for child in children)


class Servers:
    """Processes that share a folder and a log, and are stopped together."""

    def __init__(self) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix="applications-"))
        self.log = self.folder / "log"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.commands: dict[str, list[str]] = {}
        # For each target, the ports among which its clients are divided.
        self.ports: dict[str, list[int]] = {}
        self.http_ports: list[int] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        # A program that counts its branches writes them only if it ends in good order.
        for name, process in reversed(self.processes.items()):
            process.send_signal(signal.SIGQUIT if name == "postgres" else signal.SIGTERM)
            try:
                process.wait(30)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
        shutil.rmtree(self.folder)

    def start(self, name: str, *command: object) -> None:
        self.commands[name] = list(map(str, command))
        with self.log.open("a") as log:
            self.processes[name] = subprocess.Popen(
                self.commands[name],
                env=ENVIRONMENT,
                cwd="/",
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def run_once_ready(self, port: int, *arguments: str) -> None:
        deadline = time.monotonic() + 60
        while True:
            try:
                psql(port, *arguments)
                return
            except Failure as error:
                if time.monotonic() > deadline:
                    raise Failure(f"{error}\n{self.log.read_text()[-2000:]}") from None
                time.sleep(0.1)

    def start_postgres(self, clients: int, *more: str) -> None:
        as_nobody = []
        password, data, [port] = self.folder / "password", self.folder / "data", free_ports(1)
        password.write_text(PASSWORD)
        if os.geteuid() == 0:  # PostgreSQL refuses to run as root.
            as_nobody = ["setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"]
            for path in self.folder, password:
                shutil.chown(path, "nobody")
        options = "--no-sync --locale=C --encoding=UTF8 --username=baton --auth=scram-sha-256"
        initdb = [tool("initdb"), f"--pgdata={data}", f"--pwfile={password}", *options.split()]
        subprocess.run(as_nobody + initdb, cwd="/", check=True, stdout=subprocess.DEVNULL)
        settings = [f"--{each}" for each in POSTGRES_SETTINGS.split()]
        settings += [f"--max_connections={clients + 20}", *more]
        self.start("postgres", *as_nobody, tool("postgres"), "-D", data, "-p", port, *settings)
        self.ports["postgres"] = [port]
        self.run_once_ready(port, "-c", "CREATE DATABASE baton", "postgres")

    def start_baton(self, baton: Path, nodes: int, threads: int) -> None:
        storage, proxy, *ports = free_ports(2 + 3 * nodes)
        sql_ports, peer_ports, self.http_ports = ports[0::3], ports[1::3], ports[2::3]
        words = f"storage --create --listen 127.0.0.1:{storage} --cache 1GiB --dir"
        self.start("storage", baton, *words.split(), self.folder / "data")
        for node in range(nodes):
            # A crowded machine must evict nobody.
            words = f"""node --id {node + 1} --storage 127.0.0.1:{storage} --silence-ms 2000
                --sql 127.0.0.1:{sql_ports[node]} --peer 127.0.0.1:{peer_ports[node]}
                --http 127.0.0.1:{self.http_ports[node]} --cache 1GiB --threads {threads}"""
            self.start(f"node{node + 1}", baton, *words.split(), "--spill-dir", self.folder)
            self.run_once_ready(sql_ports[node], "-c", "SELECT 1")
        words = f"proxy --listen 127.0.0.1:{proxy} --nodes 127.0.0.1:{sql_ports[0]}"
        self.start("proxy", baton, *words.split())
        self.run_once_ready(proxy, "-c", "SELECT 1")
        if nodes == 1:
            self.ports = {"one": sql_ports, "relay": [proxy]}
        else:
            self.ports = {"direct": sql_ports, "proxy": [proxy], "first": sql_ports[:1]}

    def kill_busiest_node(self) -> int:
        busiest = "SELECT node_id FROM pg_stat_activity GROUP BY 1 ORDER BY count(*) DESC LIMIT 1"
        node = int(psql(self.ports["proxy"][0], "-c", busiest))
        self.processes[f"node{node}"].kill()
        self.processes[f"node{node}"].wait()
        return node

    def restart_node(self, node: int) -> None:
        self.start(f"node{node}", *self.commands[f"node{node}"])
        self.run_once_ready(self.ports["direct"][node - 1], "-c", "SELECT 1")

    def counters(self) -> Counters:
        """Each process's processor time, and the sums of the nodes' metrics."""
        found = Counters(float, seconds=time.monotonic())
        for name, process in self.processes.items():
            found[f"cores {name}"] = processor_seconds(process.pid)
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for port in self.http_ports:
            page = direct.open(f"http://127.0.0.1:{port}/metrics", timeout=10).read().decode()
            for line in page.splitlines():
                if not line.startswith("#"):
                    name, value = line.rsplit(" ", 1)
                    found[name] += float(value)
        return found
