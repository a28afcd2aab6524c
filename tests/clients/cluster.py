"""The server under test, and running a client program against it."""

import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

import pytest
from psycopg.conninfo import conninfo_to_dict

HERE = Path(__file__).parent
ROOT = HERE.parent.parent
JAR = os.environ.get("JDBC_JAR", "/usr/share/java/postgresql.jar")
NODES = 3
SECRET = "a secret for tests"
PASSWORD = "for-tests"
# PostgreSQL refuses to run as root.
POSTGRES_OWNER = "postgres" if os.geteuid() == 0 else None


own_processes = pytest.mark.skipif("BATON" not in os.environ, reason="needs the program itself")


@dataclass(frozen=True)
class Node:
    host: str
    port: int
    user: str
    password: str
    database: str

    def url(self, scheme: str = "postgresql") -> str:
        return f"{scheme}://{self.user}:{self.password}@{self.host}:{self.port}/{self.database}"

    def environment(self) -> dict[str, str]:
        return os.environ | {
            "PGHOST": self.host,
            "PGPORT": str(self.port),
            "PGUSER": self.user,
            "PGPASSWORD": self.password,
            "PGDATABASE": self.database,
            "PGTZ": "UTC",
        }

    def run(self, *command: str | Path, stdin: str = "") -> str:
        """Runs a program that must succeed, and returns what it printed."""
        done = subprocess.run(
            command,
            env=self.environment(),
            input=stdin,
            capture_output=True,
            text=True,
            timeout=300,
        )
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def psql(self, script: str, *options: str) -> str:
        return self.run("psql", "-XqAt", "-v", "ON_ERROR_STOP=1", *options, stdin=script)

    def answers(self, query: str, expected: str) -> bool:
        """Whether it gives this answer now. It need not be serving."""
        command = ["psql", "-XqAtc", query]
        done = subprocess.run(command, env=self.environment(), capture_output=True, text=True)
        return done.stdout.strip() == expected

    def pid(self) -> int:
        """Of the Baton node with this address."""
        return int(self.run("pgrep", "-of", f" node .*--sql[ =]{self.host}:{self.port} "))

    def option(self, name: str) -> str:
        words = Path(f"/proc/{self.pid()}/cmdline").read_text().split("\0")
        return words[words.index(name) + 1]

    def storage_pid(self, index: int) -> int:
        address = self.option("--storage").split(",")[index]
        return int(self.run("pgrep", "-f", f" storage .*--listen {address} "))

    def http_port(self) -> int:
        return int(self.option("--http").rpartition(":")[2])

    def http_status(self, path: str) -> int:
        with closing(HTTPConnection(self.host, self.http_port())) as connection:
            connection.request("GET", path)
            return connection.getresponse().status

    def memory(self, figure: str) -> int:
        """A figure of /proc/PID/status, in KiB."""
        status = Path(f"/proc/{self.pid()}/status").read_text()
        return int(status.split(f"{figure}:")[1].split()[0])

    def erase(self) -> None:
        self.psql("DROP SCHEMA IF EXISTS public, audit, books CASCADE; CREATE SCHEMA public;")


def nodes_of(url: str) -> list[Node]:
    """Three nodes from a multi-host URL. A lone server stands for all three."""
    parts = {name: str(value) for name, value in conninfo_to_dict(url).items()}
    addresses = zip(parts["host"].split(","), parts["port"].split(","), strict=True)
    login = parts["user"], parts["password"], parts["dbname"]
    return ([Node(host, int(port), *login) for host, port in addresses] * NODES)[:NODES]


def free_ports() -> int:
    """The first of a run of free ports, which leaves `baton up` room below the kernel's own."""
    for first in range(20_000 + os.getpid() % 400 * 20, 28_700, NODES):
        with ExitStack() as sockets:
            try:
                for port in range(first, first + NODES):
                    sockets.enter_context(socket.create_server(("127.0.0.1", port)))
            except OSError:
                continue
            return first
    raise RuntimeError("no free ports")


@contextmanager
def baton(
    log: Path, *arguments: str, memory: int | None = None, variables: dict[str, str] | None = None
) -> Iterator[subprocess.Popen[bytes]]:
    """Runs the program under test for a while, with at most `memory` bytes. It must not panic.

    It gets the tests' secrets in its environment, unless it is given other `variables`.
    """
    limit = ["prlimit", f"--data={memory}"] if memory else []
    command = [*limit, os.environ["BATON"], *arguments]
    secrets = {"BATON_PASSWORD": PASSWORD, "BATON_SECRET": SECRET}
    environment = os.environ | (secrets if variables is None else variables)
    with (
        log.open("w") as output,
        subprocess.Popen(command, env=environment, stdout=output, stderr=output) as process,
    ):
        try:
            yield process
        finally:
            process.terminate()
    assert "panicked" not in log.read_text(), log.read_text()


def certify(folder: Path, name: str, authority: str | None = None) -> list[str]:
    """Makes a certificate for loopback, or an authority's, and gives the options to show it."""
    command = (
        f"openssl req -x509 -newkey rsa:2048 -nodes -keyout {name}.key -out {name} -subj /CN={name}"
    )
    if authority:
        command += f" -CA {authority} -CAkey {authority}.key -addext subjectAltName=IP:127.0.0.1"
        command += " -addext basicConstraints=CA:FALSE"
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
    return [f"--tls-cert={folder / name}", f"--tls-key={folder / name}.key"]


def eventually(is_so: Callable[[], bool]) -> None:
    deadline = time.monotonic() + 60
    while not is_so():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def freeze(pid: int) -> None:
    """One thread takes a SIGSTOP, and the others run on until that one gets a core."""

    def is_frozen() -> bool:
        threads = Path(f"/proc/{pid}/task").iterdir()
        with suppress(FileNotFoundError, ProcessLookupError):
            return all("(stopped)" in (thread / "status").read_text() for thread in threads)
        return False

    os.kill(pid, signal.SIGSTOP)
    eventually(is_frozen)


def wait_for(log: Path, text: str) -> None:
    deadline = time.monotonic() + 60
    while text not in log.read_text():
        assert time.monotonic() < deadline, log.read_text()
        time.sleep(0.1)


@contextmanager
def baton_up(*more: str) -> Iterator[list[Node]]:
    """A new cluster with small caches."""
    with tempfile.TemporaryDirectory() as folder:
        log, port = Path(folder) / "up.log", free_ports()
        options = f"--nodes {NODES} --port {port} --threads 2 --cache 64MiB".split()
        with baton(log, "up", "--dir", f"{folder}/data", *options, *more):
            wait_for(log, "ready:")
            words = log.read_text().split()
            yield nodes_of(next(word for word in words if word.startswith("postgresql://")))


def run_on_postgres(folder: Path, program: str, *arguments: str) -> None:
    """From Debian's PostgreSQL 15, unless POSTGRES_BIN names another's folder."""
    programs = Path(os.environ.get("POSTGRES_BIN", "/usr/lib/postgresql/15/bin"))
    command = [str(programs / program), "-D", "data", *arguments]
    subprocess.run(command, cwd=folder, user=POSTGRES_OWNER, check=True, stdout=subprocess.DEVNULL)


@contextmanager
def real_postgres(*settings: str) -> Iterator[Node]:
    """A new PostgreSQL."""
    node = Node("127.0.0.1", free_ports(), "baton", PASSWORD, "postgres")
    with tempfile.TemporaryDirectory() as folder:
        run = partial(run_on_postgres, Path(folder))
        (Path(folder) / "password").write_text(node.password)
        if POSTGRES_OWNER:
            shutil.chown(folder, POSTGRES_OWNER)
        login = ["-U", node.user, "-A", "scram-sha-256", "--pwfile=password"]
        run("initdb", "--no-sync", "--locale=C", "--encoding=UTF8", *login)
        options = " ".join([f"-p {node.port} -k {folder}", *(f"--{it}" for it in settings)])
        run("pg_ctl", "-l", "log", "-o", options, "start")
        try:
            yield node
        finally:
            run("pg_ctl", "-m", "immediate", "stop")
