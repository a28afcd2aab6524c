"""A database on its way from a real PostgreSQL, and `baton follow` between the two."""

import os
import socket
import subprocess
import threading
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import psycopg

from cluster import ROOT, Node, eventually, run_on_postgres

PROGRAMS = Path(os.environ.get("POSTGRES_BIN", "/usr/lib/postgresql/15/bin"))
SAME_TEXT = """SET DateStyle = 'ISO, MDY'; SET IntervalStyle = postgres; SET TimeZone = UTC;
    SET extra_float_digits = 1; SET bytea_output = hex; SET statement_timeout = 0"""
TABLES = """SELECT format('%I.%I', nspname, relname) FROM pg_class c
    JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind = 'r' AND nspname !~ '^(pg_|information_schema|baton_follow)'"""

Session = psycopg.Connection[tuple[Any, ...]]


def session(node: Node) -> Session:
    return psycopg.connect(node.url(), autocommit=True, client_encoding="utf8", connect_timeout=5)


def ask(node: Node, *statements: str) -> list[tuple[Any, ...]]:
    """The rows of the last statement."""
    with session(node) as db:
        cursor = [db.execute(statement.encode()) for statement in statements][-1]
        return cursor.fetchall() if cursor.description else []


def contents(node: Node) -> dict[str, Counter[tuple[Any, ...]]]:
    """Read without the program under test."""
    tables = [name for (name,) in ask(node, TABLES)]
    return {it: Counter(ask(node, SAME_TEXT, f"SELECT (t.*)::text FROM {it} t")) for it in tables}


def while_down(postgres: Node, script: str, mode: str = "fast") -> None:
    """Stops a PostgreSQL, runs the script beside its folder `data`, and starts it again."""
    folder = Path(ask(postgres, "SHOW data_directory")[0][0]).parent
    run_on_postgres(folder, "pg_ctl", "-m", mode, "stop")
    subprocess.run(["sh", "-ec", script], cwd=folder, check=True)
    run_on_postgres(folder, "pg_ctl", "-l", "log", "restart")


class Relay(NamedTuple):
    url: str
    # Each connection's socket towards the client, and that towards the server.
    ends: list[tuple[socket.socket, socket.socket]]


class Move:
    def __init__(self, source: Node, target: Node, log: Path) -> None:
        self.source, self.target, self.log = source, target, log
        self.urls = [source.url(), target.url()]
        self.follower: subprocess.Popen[bytes] | None = None

    def command(self, *flags: str) -> list[str]:
        dump = [] if "--schema" in flags else ["--pg-dump", str(PROGRAMS / "pg_dump")]
        sides = ["--from", self.urls[0], "--to", self.urls[1]]
        return [os.environ["BATON"], "follow", *sides, *dump, *flags]

    def run(self, *flags: str, status: int = 0) -> str:
        done = subprocess.run(self.command(*flags), capture_output=True, text=True, timeout=120)
        said = done.stdout + done.stderr
        assert done.returncode == status and self.source.password not in said, said
        return said

    def start(self, *flags: str, until: str = "following from") -> None:
        self.kill()
        with self.log.open("w") as log:
            self.follower = subprocess.Popen(self.command(*flags), stdout=log, stderr=log)
        self.expect(lambda: until in self.log.read_text())

    def kill(self) -> None:
        if self.follower:
            self.follower.kill()
            self.follower.wait()

    def expect(self, is_so: Callable[[], bool]) -> None:
        """Waits for something, through which the follower must keep running."""

        def check() -> bool:
            assert self.follower and self.follower.poll() is None, self.log.read_text()
            with suppress(psycopg.OperationalError):
                return is_so()
            return False

        eventually(check)

    def catches_up(self) -> None:
        [(end,)] = ask(self.source, "SELECT pg_current_wal_flush_lsn() - '0/0'")
        self.expect(lambda: ask(self.target, "SELECT lsn FROM baton_follow.progress")[0][0] >= end)
        assert contents(self.target) == contents(self.source)

    def ends(self, status: int) -> str:
        assert self.follower and self.follower.wait(60) == status, self.log.read_text()
        return self.log.read_text()

    def alter(self, ddl: str) -> None:
        for side in self.target, self.source:
            ask(side, ddl)

    def back(self) -> "Move":
        return Move(self.target, self.source, self.log.with_name("back"))

    @contextmanager
    def running(self) -> Iterator["Move"]:
        try:
            self.start()
            yield self
        finally:
            self.kill()

    @contextmanager
    def direction(self, is_back: bool) -> Iterator["Move"]:
        """This move, or else its way back, which is running."""
        if is_back:
            self.run("--finish")
            with self.back().running() as back:
                yield back
        else:
            yield self

    def slot(self) -> str:
        return f"baton_follow_{ask(self.target, 'SELECT id FROM baton_follow.progress')[0][0]}"


@contextmanager
def move_between(postgres: Node, baton: Node, folder: Path, options: str = "") -> Iterator[Move]:
    """Between two new databases. `options` are for the source's."""
    name = f"moving_{os.urandom(4).hex()}"
    ask(postgres, f"CREATE DATABASE {name} {options}")
    ask(baton, f"CREATE DATABASE {name}")
    move = Move(replace(postgres, database=name), replace(baton, database=name), folder / "log")
    try:
        yield move
    finally:
        move.kill()
    slots = f"SELECT FROM pg_replication_slots WHERE database = '{name}' AND active"
    eventually(lambda: postgres.answers(f"SELECT EXISTS ({slots})", "f"))
    ask(postgres, f"DROP DATABASE {name} (FORCE)")


def promote(copy: Node) -> None:
    """By the manual's script."""
    manual = (ROOT / "docs" / "follow.md").read_text()
    copy.psql(manual.split("## A copy in another region")[1].split("```")[1].removeprefix("sql"))


@contextmanager
def relaying(node: Node, pump: Callable[[socket.socket, socket.socket], None]) -> Iterator[Relay]:
    """`pump` carries each connection's bytes one way."""
    ends = list[tuple[socket.socket, socket.socket]]()

    def accept() -> None:
        with suppress(OSError):
            while True:
                pair = listener.accept()[0], socket.create_connection((node.host, node.port))
                ends.append(pair)
                for way in pair, pair[::-1]:
                    threading.Thread(target=pump, args=way, daemon=True).start()

    listener = socket.create_server((node.host, 0))
    threading.Thread(target=accept, daemon=True).start()
    try:
        relay = replace(node, port=listener.getsockname()[1])
        yield Relay(f"{relay.url()}?sslmode=disable", ends)
    finally:
        for it in listener, *(end for pair in ends for end in pair):
            with suppress(OSError):
                it.shutdown(socket.SHUT_RDWR)
            it.close()


@contextmanager
def holding(node: Node, words: str) -> Iterator[tuple[str, threading.Event, threading.Event]]:
    """The URL of a relay that holds up the first request with these words.

    The first event is set once it does, and the second lets the request go on.
    """
    is_held, goes_on = threading.Event(), threading.Event()

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                if words.encode() in data and not is_held.is_set():
                    is_held.set()
                    goes_on.wait()
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_WR)

    try:
        with relaying(node, pump) as relay:
            yield relay.url, is_held, goes_on
    finally:
        goes_on.set()


@contextmanager
def repeating(node: Node, clients: int, work: Callable[[Session], object]) -> Iterator[list[int]]:
    """Clients that do the work again and again, through lost connections. Each counts its turns."""
    stop, turns, errors = threading.Event(), [0] * clients, list[BaseException]()

    def client(number: int) -> None:
        while not stop.wait(0.05):
            try:
                with session(node) as db:
                    while not stop.is_set():
                        work(db)
                        turns[number] += 1
            except psycopg.OperationalError:
                pass
            except BaseException as error:
                return errors.append(error)

    threads = [threading.Thread(target=client, args=[number]) for number in range(clients)]
    for thread in threads:
        thread.start()
    try:
        yield turns
    finally:
        stop.set()
        for thread in threads:
            thread.join()
    if errors:
        raise errors[0]
