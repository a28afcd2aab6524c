"""Five stock clients that pay through one address with TLS, and the audit of what they paid.

Each program but pgbench has four workers, which pay until its input ends. Its payments take turns:
a single statement, a pipeline, and a block that is sent statement by statement. Only a block may
get an error, and only `40001`. For each payment it prints the invoice, and the wait in ms.
"""

import os
import re
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from cluster import HERE, JAR, Node, eventually

SOURCES = HERE / "payers"
JARS = ":".join([JAR, *(f"/usr/share/java/{it}.jar" for it in ["HikariCP", "slf4j-api"])])
# The ledger has no key, which would hide a payment that was made twice.
SCHEMA = """
    CREATE TABLE wallets (id bigint PRIMARY KEY, balance bigint NOT NULL);
    INSERT INTO wallets SELECT generate_series(0, 99), 0;
    CREATE TABLE ledger (payer text, invoice bigint, amount int);
"""


def build(folder: Path) -> dict[str, list[str | Path]]:
    """The command of each payer."""
    lints = ["-Xlint:all,-path", "-Werror"]
    subprocess.run(["javac", *lints, "-cp", JARS, "-d", folder, SOURCES / "Payer.java"], check=True)
    go = os.environ | {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode"}
    go.setdefault("GOCACHE", str(folder / "cache"))
    assert not subprocess.check_output(["gofmt", "-d", SOURCES])
    for step in [["vet"], ["build", "-o", str(folder / "pq")]]:
        subprocess.run(["go", *step, SOURCES / "payer.go"], env=go, check=True)
    return {
        "hikari": ["java", "-cp", f"{JARS}:{folder}", "Payer"],
        "node": ["env", "PGSSLMODE=no-verify", "node", HERE / "node" / "payer.mjs"],
        "psycopg": [sys.executable, SOURCES / "payer.py"],
        "pq": [folder / "pq"],
        "pgbench": ["pgbench", "-nl", "-c4", "-T3600", "-f", SOURCES / "pgbench.sql"],
    }


@dataclass
class Payers:
    server: Node
    folder: Path
    processes: dict[str, subprocess.Popen[bytes]]

    def output(self, name: str, kind: str = "out") -> str:
        return (self.folder / f"{name}.{kind}").read_text()

    def stored(self, name: str) -> int:
        return int(self.server.psql(f"SELECT count(*) FROM ledger WHERE payer = '{name}'"))

    def await_progress(self) -> None:
        def await_one(name: str, target: int) -> None:
            process = self.processes[name]
            eventually(lambda: process.poll() is not None or self.stored(name) >= target)
            assert process.returncode is None, self.output(name, "err")

        for name, count in [(name, self.stored(name)) for name in self.processes]:
            await_one(name, count + 24)

    def stop_and_audit(self) -> None:
        self.processes["pgbench"].send_signal(signal.SIGALRM)
        for name, process in self.processes.items():
            process.communicate(timeout=60)
            assert process.returncode == 0, self.output(name, "err")
            output = self.output(name)
            if name == "pgbench":
                assert f"actually processed: {self.stored(name)}\n" in output
                assert "failed transactions: 0 " in output
            else:
                paid = re.findall(r"^\d+", output, re.MULTILINE)
                stored = self.server.psql(f"SELECT invoice FROM ledger WHERE payer = '{name}'")
                assert sorted(stored.split()) == sorted(paid)
        books = "SELECT (SELECT sum(balance) FROM wallets) - sum(amount) FROM ledger"
        assert self.server.psql(books) == "0\n"


@contextmanager
def paying(server: Node, folder: Path) -> Iterator[Payers]:
    server.psql(SCHEMA)
    payers = Payers(server, folder, {})
    with ExitStack() as stack:
        for name, command in build(folder).items():
            out, err = (
                stack.enter_context((folder / f"{name}.{kind}").open("w"))
                for kind in ["out", "err"]
            )
            process = subprocess.Popen(
                command,
                cwd=folder,
                env=server.environment(),
                stdin=subprocess.PIPE,
                stdout=out,
                stderr=err,
            )
            payers.processes[name] = stack.enter_context(process)
            stack.callback(process.kill)
        payers.await_progress()
        yield payers
        payers.stop_and_audit()
