#!/usr/bin/env python3
"""Times the change feed of PostgreSQL and then of three Baton nodes, on this machine.

For each shape of payment it prints the writers' rate and the servers' processor time with no slot,
and with one that is being read. It then times one slot on a backlog, and the lag at 70% of the
rate with a slot. Baton also loses the node that seals the feed, and the slot must have each payment
once. $BATON is the program, and $PG_BIN has PostgreSQL's. It needs psycopg2.
"""

import argparse
import os
import re
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import psycopg2
from applications.servers import ENVIRONMENT, PASSWORD, Failure, Servers, psql, tool

BATON = Path(os.environ.get("BATON", Path(__file__).parent.parent / "target/release/baton"))
# What `baton bench` gets for each. The last is pgbench's, and also sets a column of each account.
SHAPES = {"hot": [], "even": ["--skew=0"], "reservable": ["--reservable", "--stepwise"], "set": []}
SETTING = r"""\set low random_zipfian(1, :accounts / 2, 1.1)
\set high :accounts / 2 + random_zipfian(1, :accounts / 2, 1.1)
\startpipeline
INSERT INTO ledger (payer, payee, amount) VALUES (:low, :high, 1);
UPDATE accounts SET balance = balance - 1, updated_at = now() WHERE id = :low;
UPDATE accounts SET balance = balance + 1, updated_at = now() WHERE id = :high;
\endpipeline
"""
# A frame with a commit, whose end and time are the group.
COMMIT = re.compile(rb"d\0\0\0\x37w.{24}C.{9}(.{16})", re.DOTALL)
COMMIT_BYTES = 56
YEAR_2000 = 946_684_800


class Consumer(threading.Thread):
    """Reads a slot, and looks only at its commits, so that it is never the limit."""

    def __init__(self, port: int) -> None:
        super().__init__(daemon=True)
        self.port, self.position, self.commits, self.is_wanted = port, 0, 0, True
        # For each read, how long ago its first commit was, and how many it had.
        self.lags: list[tuple[float, int]] = []

    def run(self) -> None:
        while self.is_wanted:
            with suppress(OSError, psycopg2.OperationalError):
                self.read()
            time.sleep(0.01)

    def read(self) -> None:
        url = f"postgresql://baton:{PASSWORD}@127.0.0.1:{self.port}/baton"
        with (
            closing(psycopg2.connect(url, replication="database", sslmode="disable")) as login,
            socket.socket(fileno=os.dup(login.fileno())) as line,
        ):
            line.settimeout(0.1)
            at = f"{self.position >> 32:X}/{self.position % 2**32:X}"
            start = f"START_REPLICATION SLOT timed LOGICAL {at}"
            query = f"{start} (proto_version '1', publication_names 'books')\0".encode()
            line.sendall(b"Q" + struct.pack("!I", len(query) + 4) + query)
            data, confirmed_at = b"", 0.0
            while self.is_wanted:
                try:
                    new = line.recv(1 << 20)
                except TimeoutError:
                    continue
                if not new or (not data and new.startswith(b"E")):
                    return
                data = data[1 - COMMIT_BYTES :] + new
                if commits := COMMIT.findall(data):
                    made = struct.unpack("!QQ", commits[0])[1] / 1e6 + YEAR_2000
                    self.lags.append((time.time() - made, len(commits)))
                    self.position = struct.unpack("!QQ", commits[-1])[0]
                    self.commits += len(commits)
                if time.monotonic() > confirmed_at + 1:
                    confirmed_at, places = time.monotonic(), [self.position] * 3
                    line.sendall(struct.pack("!cIcQQQQ?", b"d", 38, b"r", *places, 0, False))

    def reach(self, commits: int) -> None:
        deadline = time.monotonic() + 120
        while self.commits < commits and time.monotonic() < deadline:
            time.sleep(0.002)
        if self.commits != commits:
            raise Failure(f"the slot had {self.commits} of {commits} payments")

    def describe_lag(self) -> str:
        def share(part: float) -> str:
            left = part * sum(count for _, count in self.lags)
            for lag, count in sorted(self.lags):
                if (left := left - count) <= 0:
                    return f"{lag * 1000:.0f} ms"
            raise Failure("nothing was read")

        return f"median {share(0.5)}, p99 {share(0.99)}, longest {share(1)}"


class Timing:
    def __init__(self, system: str, servers: Servers, options: argparse.Namespace) -> None:
        self.system, self.servers, self.options = system, servers, options
        self.ports = servers.ports["postgres" if system == "postgres" else "direct"]
        self.entrance = servers.ports.get("proxy", self.ports)[0]
        self.counted = 0

    def sql(self, *statements: str) -> str:
        return psql(self.entrance, *(word for it in statements for word in ("-c", it)))

    def say(self, words: str) -> None:
        print(f"{self.system} {words}", flush=True)

    def new_payments(self) -> int:
        before, self.counted = self.counted, int(self.sql("SELECT count(*) FROM ledger"))
        return self.counted - before

    def pay(self, shape: str, seconds: float, *more: str) -> float:
        """Returns the payments a second. The books must be right afterwards."""
        accounts, clients = self.options.accounts, self.options.clients
        url = f"postgresql://baton@{','.join(f'127.0.0.1:{it}' for it in self.ports)}/baton"
        if shape == "set":
            command = [tool("pgbench"), "-nMprepared", "-f-", "-j8", f"-Daccounts={accounts}"]
            command += [f"-c{clients}", f"-T{seconds:.0f}", url]
        else:
            command = [str(BATON), "bench", f"--url={url}", f"--accounts={accounts}"]
            command += [f"-c{clients}", f"--duration={seconds}", "--mix=pay=1", *more]
            command += [
                it for it in SHAPES[shape] if it != "--reservable" or self.system == "baton"
            ]
        spread = ENVIRONMENT | {"PGLOADBALANCEHOSTS": "random"}
        done = subprocess.run(command, env=spread, input=SETTING, capture_output=True, text=True)
        rate = re.search(r"^(?:throughput:|tps =) (\d+)", done.stdout, re.MULTILINE)
        if done.returncode or not rate:
            raise Failure(done.stdout + done.stderr)
        return float(rate[1])

    @contextmanager
    def slot(self) -> Iterator[Consumer]:
        self.new_payments()
        self.sql("SELECT pg_create_logical_replication_slot('timed', 'pgoutput')")
        consumer = Consumer(self.entrance)
        yield consumer
        consumer.is_wanted = False
        consumer.join()
        self.servers.run_once_ready(self.entrance, "-c", "SELECT pg_drop_replication_slot('timed')")
        # Baton's writers stop recording within a second.
        time.sleep(1.2 if self.system == "baton" else 0)

    def cost(self, shape: str, state: str) -> float:
        def used() -> float:
            return sum(it for name, it in self.servers.counters().items() if "cores" in name)

        before = used()
        rate = self.pay(shape, self.options.seconds)
        each = (used() - before) / (rate * self.options.seconds) * 1e6
        self.say(f"{shape}, {state}: {rate:.0f} a second, {each:.0f} µs each")
        return rate

    def writers(self, shape: str) -> float:
        if shape == "set":
            self.sql("ALTER TABLE accounts ADD updated_at timestamptz")
            self.sql("UPDATE accounts SET updated_at = now()")
            if self.system == "baton":
                self.sql("ALTER TABLE accounts ALTER balance SET (reservable = true)")
        self.pay(shape, 2)
        self.cost(shape, "no slot")
        with self.slot() as consumer:
            consumer.start()
            rate = self.cost(shape, "one slot")
            consumer.reach(self.new_payments())
        self.say(f"{shape}, lag flat out: {consumer.describe_lag()}")
        self.cost(shape, "no slot again")
        return rate

    def backlog(self) -> None:
        with self.slot() as consumer:
            self.pay("hot", self.options.seconds)
            payments, began = self.new_payments(), time.monotonic()
            consumer.start()
            consumer.reach(payments)
            self.say(f"one slot gives {payments / (time.monotonic() - began):.0f} a second")

    def lag(self, rate: float, kills: bool) -> None:
        with self.slot() as consumer:
            consumer.start()
            if kills:
                kill = self.servers.processes["node2"].kill
                threading.Timer(self.options.seconds / 2 + 0.5, kill).start()
            self.pay("hot", self.options.seconds, f"--rate={rate:.0f}")
            consumer.reach(self.new_payments())
        self.say(f"lag at {rate:.0f}{' through a kill' * kills}: {consumer.describe_lag()}")
        if kills:
            self.servers.restart_node(2)

    def run(self) -> None:
        self.pay("hot", 0.1)
        self.sql("CREATE PUBLICATION books FOR ALL TABLES")
        for shape in (it for it in SHAPES if it in self.options.shapes):
            rate = self.writers(shape)
            if shape == "hot" and not self.options.writers_only:
                self.backlog()
                for kills in [False, True][: 1 + (self.system == "baton")]:
                    self.lag(0.7 * rate, kills)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=["postgres", "baton"])
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--writers-only", action="store_true")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--clients", type=int, default=192)
    parser.add_argument("--threads", type=int, default=6, help="of each node")
    options = parser.parse_args()
    for system in [options.only] if options.only else ["postgres", "baton"]:
        with Servers() as servers:
            if system == "postgres":
                servers.start_postgres(options.clients, "--wal_level=logical")
            else:
                servers.start_baton(BATON.resolve(), 3, options.threads)
            Timing(system, servers, options).run()


if __name__ == "__main__":
    main()
