"""The examples pay exactly once when their node fails at the worst moments, also via HAProxy."""

import ctypes
import os
import pwd
import re
import resource
import runpy
import select
import signal
import socket
import socketserver
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from unittest.mock import patch

import psycopg
import pytest

from bugs import open_bug
from cluster import (
    JAR,
    PASSWORD,
    ROOT,
    Node,
    baton,
    baton_up,
    eventually,
    free_ports,
    freeze,
    own_processes,
    wait_for,
)

pytestmark = own_processes

EXAMPLES = ROOT / "examples"
ATTACH_FILTER, DETACH_FILTER = 26, 27
TLS_MODES = pytest.mark.parametrize("mode", ["disable", "require"])
FAULTS = pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=["kill", "freeze"])


def strike(pid: int, fault: signal.Signals) -> None:
    if fault == signal.SIGSTOP:
        freeze(pid)
    else:
        os.kill(pid, fault)


@dataclass
class Trap:
    """Fails the node that gets the first commit: before it reads that, or before its answer."""

    fault: signal.Signals
    outcome: str
    victim: int | None = None

    def relay(self, client: socket.socket, node: Node) -> None:
        with socket.create_connection((node.host, node.port)) as server:
            while True:
                source = select.select([client, server], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                if b"COMMIT\0" in data and self.victim is None:
                    self.spring(node, server, data)
                else:
                    (server if source is client else client).sendall(data)

    def spring(self, node: Node, server: socket.socket, commit: bytes) -> None:
        victim = node.pid()
        if self.outcome == "committed":
            server.sendall(commit)
            assert any(b"COMMIT" in reply for reply in iter(lambda: server.recv(65536), b""))
        strike(victim, self.fault)
        self.victim = victim
        if self.outcome == "aborted" and self.fault == signal.SIGSTOP:
            # It will find the commit waiting when it wakes.
            server.sendall(commit)

    def release(self) -> None:
        assert self.victim is not None
        if self.fault == signal.SIGSTOP:
            os.kill(self.victim, signal.SIGCONT)


@contextmanager
def relays(nodes: list[Node], trap: Trap) -> Iterator[list[Node]]:
    """The same nodes, at addresses where the trap is set."""

    def start(node: Node) -> Node:
        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with suppress(ConnectionError):
                    trap.relay(self.request, node)

        server = stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler))
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        stack.callback(server.shutdown)
        return replace(node, port=server.server_address[1])

    with ExitStack() as stack:
        yield [start(node) for node in nodes]


@pytest.fixture(scope="module")
def bank() -> Iterator[list[Node]]:
    with baton_up() as nodes:
        nodes[0].psql((EXAMPLES / "schema.sql").read_text() + "ALTER USER teller PASSWORD 'till'")
        yield nodes


@pytest.fixture(scope="module")
def programs(bank: list[Node], tmp_path_factory: pytest.TempPathFactory) -> dict[str, list[str]]:
    classes = tmp_path_factory.mktemp("classes")
    bank[0].run("javac", "-Xlint:all", "-Werror", "-d", classes, EXAMPLES / "Pay.java")
    return {
        "python": [sys.executable, str(EXAMPLES / "pay.py")],
        "java": ["java", "-cp", f"{JAR}:{classes}", "Pay"],
        "rust": [str(ROOT / "target/debug/examples/pay")],
    }


def pay(program: list[str], nodes: list[Node]) -> str:
    hosts = ",".join(f"{node.host}:{node.port}" for node in nodes)
    teller = replace(nodes[0], user="teller", password="till")
    return teller.run("env", f"BATON_HOSTS={hosts}", *program, "1", "2", "25")


def check_paid_once(bank: list[Node], trap: Trap, payment: Callable[[], str]) -> None:
    bank[0].psql("DELETE FROM payments; UPDATE wallets SET balance = 2000 - 1000 * id")
    try:
        said = payment()
    finally:
        trap.release()
    assert re.fullmatch(rf"looked up \d+: {trap.outcome}\npaid\n", said)
    # A frozen node has now woken, and has done whatever it was going to do.
    eventually(lambda: bank[0].answers("SELECT count(*) FROM baton_nodes", "3"))
    eventually(lambda: all(node.answers("SELECT 1", "1") for node in bank))
    books = "TABLE payments; SELECT balance FROM wallets ORDER BY id"
    assert [node.psql(books) for node in bank] == ["1|2|25\n975\n25\n"] * len(bank)


@FAULTS
@pytest.mark.parametrize("outcome", ["aborted", "committed"])
@pytest.mark.parametrize("language", ["python", "java", "rust"])
def test_an_example_pays_once(
    bank: list[Node],
    programs: dict[str, list[str]],
    language: str,
    fault: signal.Signals,
    outcome: str,
) -> None:
    trap = Trap(fault, outcome)
    with relays(bank, trap) as nodes:
        check_paid_once(bank, trap, lambda: pay(programs[language], nodes))


@contextmanager
def haproxy(bank: list[Node], targets: list[Node], folder: Path) -> Iterator[Node]:
    """The shipped configuration, with only its ports changed."""
    front = replace(bank[0], port=free_ports())
    ports = {5432: front.port}
    for number, (node, target) in enumerate(zip(bank, targets, strict=True)):
        ports |= {5433 + number: target.port, 8433 + number: node.http_port()}
    shipped = (ROOT / "deploy/haproxy.cfg").read_text()
    config = folder / "haproxy.cfg"
    config.write_text(re.sub(r"\b[58]43\d\b", lambda port: str(ports[int(port[0])]), shipped))
    environment = {"USER": pwd.getpwuid(os.geteuid()).pw_name}
    command = ["/usr/sbin/haproxy", "-db", "-f", str(config)]
    with (
        (folder / "log").open("w") as log,
        subprocess.Popen(command, env=environment, stderr=log) as process,
    ):
        (folder / "pid").write_text(str(process.pid))
        try:
            eventually(lambda: front.answers("SELECT 1", "1"))
            yield front
        finally:
            process.terminate()


@FAULTS
def test_a_payment_through_haproxy_is_made_once(
    bank: list[Node], programs: dict[str, list[str]], fault: signal.Signals, tmp_path: Path
) -> None:
    trap = Trap(fault, "committed")
    with relays(bank, trap) as nodes, haproxy(bank, nodes, tmp_path) as front:
        check_paid_once(bank, trap, lambda: pay(programs["python"], [front]))


@contextmanager
def none_ready(nodes: list[Node]) -> Iterator[None]:
    """Freezes storage, so that the nodes answer but cannot commit."""
    storage = nodes[0].storage_pid(0)
    freeze(storage)
    try:
        eventually(lambda: all(node.http_status("/ready") == 404 for node in nodes))
        yield
    finally:
        os.kill(storage, signal.SIGCONT)


def test_haproxy_keeps_the_clients_of_a_node_that_answers_but_cannot_commit(
    tmp_path: Path,
) -> None:
    """A draining node answers in the same way, but not for long enough to outlast every check."""
    with (
        baton_up() as nodes,
        haproxy(nodes, nodes, tmp_path) as front,
        psycopg.connect(front.url(), autocommit=True) as db,
    ):
        with none_ready(nodes):
            time.sleep(3)
            with pytest.raises(psycopg.OperationalError, match="not serving"):
                psycopg.connect(front.url(), sslmode="disable")
        eventually(lambda: all(node.http_status("/ready") == 200 for node in nodes))
        assert db.execute("SELECT 1").fetchall() == [(1,)]


def test_haproxy_passes_a_cancel_on_while_no_node_is_ready(tmp_path: Path) -> None:
    with (
        baton_up() as nodes,
        haproxy(nodes, nodes, tmp_path) as front,
        psycopg.connect(front.url(), autocommit=True) as db,
        none_ready(nodes),
    ):
        threading.Timer(3, db.cancel).start()
        with pytest.raises(psycopg.errors.QueryCanceled, match="user request"):
            db.execute("SET statement_timeout = '15s'; SELECT pg_sleep(20)")


def test_haproxy_has_room_for_a_cancel_beside_9000_clients(
    bank: list[Node], tmp_path: Path
) -> None:
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with (
        haproxy(bank, bank, tmp_path) as front,
        psycopg.connect(front.url(), autocommit=True) as db,
        ExitStack() as others,
    ):
        # The proxy holds a silent client for 5 s before it chooses a node.
        for _ in range(8999):
            others.enter_context(socket.create_connection(("127.0.0.1", front.port)))
        threading.Timer(0.3, db.cancel_safe).start()
        with pytest.raises(psycopg.errors.QueryCanceled, match="user request"):
            db.execute("SELECT pg_sleep(3)")


def deafen(line: socket.socket) -> None:
    """From here the socket drops every packet, as if its machine had lost power."""
    drop_all = ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    program = struct.pack("HP", 1, ctypes.addressof(drop_all))
    line.setsockopt(socket.SOL_SOCKET, ATTACH_FILTER, program)


def read_to_the_end(line: socket.socket) -> None:
    while line.recv(1 << 20):
        pass


@contextmanager
def lone_node(folder: Path) -> Iterator[list[Node]]:
    """A node that offers TLS and is not restarted. It stands for all three."""
    with socket.create_server(("127.0.0.1", free_ports())) as held:
        storage, first = f"127.0.0.1:{held.getsockname()[1]}", free_ports()
    sql, peer, http = (f"127.0.0.1:{first + n}" for n in range(3))
    options = f"--id 1 --storage {storage} --sql {sql} --peer {peer} --http {http}".split()
    data = ["--dir", str(folder / "data"), "--listen", storage]
    with (
        baton(folder / "s.log", "storage", "--create", *data, "--cache", "64MiB"),
        baton(folder / "n.log", "node", *options, "--cache", "64MiB", "--tls", "--allow-plain"),
    ):
        wait_for(folder / "n.log", "serving clients")
        yield [Node("127.0.0.1", first, "baton", PASSWORD, "baton")] * 3


def await_failed_checks(folder: Path) -> None:
    for number in (1, 2, 3):
        wait_for(folder / "log", f"ready/node{number} is DOWN")
    time.sleep(1)


def test_a_reset_reaches_a_client_whose_path_was_down(bank: list[Node]) -> None:
    with (
        psycopg.connect(bank[0].url(), autocommit=True) as other,
        closing(psycopg.connect(bank[0].url(), sslmode="disable")) as db,
        socket.socket(fileno=os.dup(db.fileno())) as line,
    ):
        other.execute("SELECT pg_advisory_lock(7)")
        rows = "SELECT repeat('x', 1000) FROM generate_series(1, 50000)"
        db.pgconn.send_query(f"SELECT pg_advisory_xact_lock(7); {rows}".encode())
        # A client whose request is still unacknowledged would send it again, and be reset for that.
        time.sleep(1)
        deafen(line)
        other.execute("SELECT pg_advisory_unlock(7)")
        time.sleep(1)
        pid = db.info.backend_pid
        other.execute("SELECT pg_terminate_backend(%s)", [pid])
        is_listed = "SELECT FROM pg_stat_activity WHERE pid = %s"
        eventually(lambda: other.execute(is_listed, [pid]).rowcount == 0)
        time.sleep(1)
        line.setsockopt(socket.SOL_SOCKET, DETACH_FILTER, 0)
        line.settimeout(60)
        with pytest.raises(ConnectionResetError):
            read_to_the_end(line)


def test_haproxy_frees_the_locks_of_a_client_that_vanishes(
    bank: list[Node], tmp_path: Path
) -> None:
    lock = "SELECT FROM wallets WHERE id = 1 FOR UPDATE"
    with (
        haproxy(bank, bank, tmp_path) as front,
        closing(psycopg.connect(front.url())) as gone,
        socket.socket(fileno=os.dup(gone.fileno())) as line,
        psycopg.connect(bank[0].url()) as other,
    ):
        gone.execute(lock)
        deafen(line)
        other.execute("SET lock_timeout = '60s'")
        assert other.execute(lock).rowcount == 1


@pytest.mark.parametrize("fault", ["kill", "freeze", "kill the proxy"])
def test_haproxy_resets_the_clients_of_a_failed_node(fault: str, tmp_path: Path) -> None:
    """After an orderly end, lib/pq sends a statement again, though it may have committed."""
    with (
        baton_up() as nodes,
        haproxy(nodes, nodes, tmp_path) as front,
        closing(psycopg.connect(front.url(), sslmode="disable")) as db,
        socket.socket(fileno=os.dup(db.fileno())) as line,
    ):
        line.settimeout(30)
        # A large result must not outrun the proxy's watch on the connection.
        assert db.execute("SELECT repeat('x', 1000) FROM generate_series(1, 5000)").rowcount == 5000
        [(own,)] = db.execute("SELECT baton_node_id()").fetchall()
        victim = int((tmp_path / "pid").read_text()) if "proxy" in fault else nodes[own - 1].pid()
        strike(victim, signal.SIGSTOP if fault == "freeze" else signal.SIGKILL)
        try:
            with pytest.raises(ConnectionResetError):
                # The proxy may first probe the client with one byte.
                assert line.recv(1) == b"N"
                line.recv(1)
        finally:
            if fault == "freeze":
                os.kill(victim, signal.SIGCONT)


@TLS_MODES
def test_haproxy_resets_a_client_though_a_relay_hides_the_nodes_reset(
    mode: str, tmp_path: Path
) -> None:
    with (
        lone_node(tmp_path) as nodes,
        relays(nodes, Trap(signal.SIGKILL, "unused")) as hiders,
        haproxy(nodes, hiders, tmp_path) as front,
        closing(psycopg.connect(front.url(), sslmode=mode)) as db,
        socket.socket(fileno=os.dup(db.fileno())) as line,
    ):
        line.settimeout(30)
        os.kill(nodes[0].pid(), signal.SIGKILL)
        with pytest.raises(ConnectionResetError):
            read_to_the_end(line)


class PaidTwice(Exception):
    pass


def exec_as_lib_pq(statement: bytes, pool: list[Node]) -> None:
    """From 1.12.2, it tries the next connection after any orderly end short of a ReadyForQuery."""
    for node in pool:
        with (
            closing(psycopg.connect(node.url(), sslmode="disable")) as db,
            socket.socket(fileno=os.dup(db.fileno())) as line,
            suppress(ConnectionResetError),
        ):
            line.settimeout(60)
            db.pgconn.send_query(statement)
            answer = b""
            while not answer.endswith(b"Z\0\0\0\5I") and (more := line.recv(65536)):
                answer += more
            if not more:
                continue
        return


@open_bug("other-proxies-hide-a-reset", PaidTwice)
def test_lib_pq_pays_once_behind_a_proxy_that_hides_a_reset() -> None:
    class DiesAsItAnswers(Trap):
        def relay(self, client: socket.socket, node: Node) -> None:
            with socket.create_connection((node.host, node.port)) as server:
                while True:
                    source = select.select([client, server], [], [])[0][0]
                    if not (data := source.recv(65536)):
                        return
                    if b"INSERT 0 1" in data and self.victim is None:
                        self.victim = node.pid()
                        os.kill(self.victim, self.fault)
                    else:
                        (server if source is client else client).sendall(data)

    trap = DiesAsItAnswers(signal.SIGKILL, "committed")
    with baton_up() as nodes, relays(nodes, trap) as proxies:
        nodes[2].psql("CREATE TABLE paid (invoice int)")
        exec_as_lib_pq(b"INSERT INTO paid VALUES (1)", proxies)
        assert trap.victim is not None
        count = nodes[2].psql("SELECT count(*) FROM paid")
        if count == "2\n":
            raise PaidTwice
        assert count == "1\n"


def test_haproxy_passes_on_the_error_that_ends_a_session(bank: list[Node], tmp_path: Path) -> None:
    with haproxy(bank, bank, tmp_path) as front:
        for mode in ["disable", "prefer"]:
            with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
                psycopg.connect(replace(front, password="wrong").url(), sslmode=mode)


def cancels_go_to_their_node(bank: list[Node], folder: Path, *, is_encrypted: bool) -> bool:
    """Any other node may have frozen, and not yet failed its checks."""
    carriers: list[Node] = []

    class Watch(Trap):
        def relay(self, client: socket.socket, node: Node) -> None:
            carriers.append(node)
            super().relay(client, node)

    with (
        relays(bank, Watch(signal.SIGSTOP, "unused")) as nodes,
        haproxy(bank, nodes, folder) as front,
        psycopg.connect(front.url(), autocommit=True) as db,
    ):
        [(own,)] = db.execute("SELECT baton_node_id()").fetchall()
        for _ in range(3):
            if is_encrypted:
                db.cancel_safe()
                continue
            # The driver's own plain cancel would keep the relays' threads from running.
            with socket.create_connection((front.host, front.port)) as line:
                line.sendall(struct.pack("!IIII", 16, 80877102, db.info.backend_pid, 0))
                assert line.recv(1) == b""
        return carriers[-3:] == [bank[own - 1]] * 3


def test_haproxy_sends_a_cancel_to_its_sessions_node(bank: list[Node], tmp_path: Path) -> None:
    assert cancels_go_to_their_node(bank, tmp_path, is_encrypted=False)


@open_bug("cancel-goes-to-a-frozen-node", AssertionError)
def test_haproxy_sends_an_encrypted_cancel_to_its_sessions_node(
    bank: list[Node], tmp_path: Path
) -> None:
    assert cancels_go_to_their_node(bank, tmp_path, is_encrypted=True)


@open_bug("haproxy-cuts-a-slow-reader", EOFError)
def test_haproxy_waits_for_a_slow_reader(bank: list[Node], tmp_path: Path) -> None:
    with (
        haproxy(bank, bank, tmp_path) as front,
        closing(psycopg.connect(front.url(), autocommit=True)) as db,
    ):
        rows = db.cursor().stream("SELECT repeat('x', 1000) FROM generate_series(1, 50000)")
        next(rows)
        time.sleep(40)
        try:
            assert sum(1 for _ in rows) == 49999
        except psycopg.OperationalError as error:
            raise EOFError from error


def test_haproxy_passes_on_the_last_answer_of_a_drained_node(tmp_path: Path) -> None:
    with (
        baton_up() as nodes,
        haproxy(nodes, nodes, tmp_path) as front,
        closing(psycopg.connect(front.url(), sslmode="disable", autocommit=True)) as db,
        socket.socket(fileno=os.dup(db.fileno())) as line,
    ):
        line.settimeout(30)
        [(own,)] = db.execute("SELECT baton_node_id()").fetchall()
        victim = nodes[own - 1].pid()
        db.pgconn.send_query(b"SELECT repeat('x', 1000) FROM generate_series(1, 1000)")
        answer = line.recv(1)
        os.kill(victim, signal.SIGTERM)
        while b"SELECT 1000" not in answer:
            time.sleep(0.02)
            more = line.recv(4096)
            assert more
            answer += more


@TLS_MODES
def test_a_drained_nodes_last_answer_outlasts_the_node(mode: str, tmp_path: Path) -> None:
    with (
        lone_node(tmp_path) as nodes,
        haproxy(nodes, nodes, tmp_path) as front,
        closing(psycopg.connect(front.url(), sslmode=mode, autocommit=True)) as db,
    ):
        rows = db.cursor().stream("SELECT repeat('x', 1000) FROM generate_series(1, 500)")
        next(rows)
        os.kill(nodes[0].pid(), signal.SIGTERM)
        await_failed_checks(tmp_path)
        assert sum(1 for _ in rows) == 499


@TLS_MODES
def test_a_client_hears_of_a_node_that_failed_its_checks_while_the_path_was_down(
    mode: str, tmp_path: Path
) -> None:
    """That is how every node looks to a proxy whose own machine is cut off."""
    with (
        lone_node(tmp_path) as nodes,
        haproxy(nodes, nodes, tmp_path) as front,
        closing(psycopg.connect(front.url(), sslmode=mode)) as db,
        socket.socket(fileno=os.dup(db.fileno())) as line,
    ):
        line.settimeout(30)
        victim = nodes[0].pid()
        time.sleep(1)
        deafen(line)
        freeze(victim)
        try:
            await_failed_checks(tmp_path)
            line.setsockopt(socket.SOL_SOCKET, DETACH_FILTER, 0)
            with pytest.raises(ConnectionResetError):
                read_to_the_end(line)
        finally:
            os.kill(victim, signal.SIGCONT)


@open_bug("proxys-lost-reset-strands-its-clients", TimeoutError)
def test_haproxys_reset_reaches_a_client_whose_path_was_down(tmp_path: Path) -> None:
    with (
        baton_up() as nodes,
        haproxy(nodes, nodes, tmp_path) as front,
        closing(psycopg.connect(front.url(), sslmode="disable")) as db,
        socket.socket(fileno=os.dup(db.fileno())) as line,
    ):
        line.settimeout(10)
        [(own,)] = db.execute("SELECT baton_node_id()").fetchall()
        victim = nodes[own - 1].pid()
        time.sleep(1)
        deafen(line)
        os.kill(victim, signal.SIGKILL)
        time.sleep(2)
        line.setsockopt(socket.SOL_SOCKET, DETACH_FILTER, 0)
        with pytest.raises(ConnectionResetError):
            line.recv(1)


@open_bug("proxy-wont-start-unless-user-is-set", PermissionError)
def test_haproxy_starts_as_an_ordinary_user_with_no_environment() -> None:
    with tempfile.TemporaryDirectory() as folder:
        Path(folder).chmod(0o755)
        shipped = (ROOT / "deploy/haproxy.cfg").read_text()
        config = Path(folder) / "haproxy.cfg"
        config.write_text(re.sub(r"\b[58]43\d\b", lambda _: str(free_ports()), shipped))
        command = ["/usr/sbin/haproxy", "-db", "-f", str(config)]
        user = "postgres" if os.geteuid() == 0 else None
        with suppress(subprocess.TimeoutExpired):
            ended = subprocess.run(command, env={}, user=user, timeout=5, capture_output=True)
            assert b"Cannot set uid" in ended.stderr
            raise PermissionError


def test_the_python_example_leaves_a_node_that_freezes_after_an_error(bank: list[Node]) -> None:
    session = runpy.run_path(str(EXAMPLES / "pay.py"))["session"]
    node, victim = bank[0], bank[0].pid()
    environment = {
        "BATON_HOSTS": f"{node.host}:{node.port}",
        "PGUSER": "teller",
        "PGPASSWORD": "till",
    }
    waker = threading.Timer(10, os.kill, [victim, signal.SIGCONT])
    waker.start()
    try:
        with patch.dict(os.environ, environment), suppress(TimeoutError), session() as db:
            db.execute("BEGIN")
            freeze(victim)
            raise TimeoutError
        assert waker.is_alive()
    finally:
        waker.cancel()
        os.kill(victim, signal.SIGCONT)
    eventually(lambda: all(node.answers("SELECT count(*) FROM baton_nodes", "3") for node in bank))


def test_haproxy_cuts_loose_a_frozen_nodes_clients_and_sends_it_no_more(
    bank: list[Node], tmp_path: Path
) -> None:
    def nodes_reached() -> set[int]:
        return {int(front.psql("SELECT baton_node_id()")) for _ in range(6)}

    with haproxy(bank, bank, tmp_path) as front, psycopg.connect(front.url()) as db:
        [(frozen,)] = db.execute("SELECT baton_node_id()").fetchall()
        victim = bank[frozen - 1].pid()
        freeze(victim)
        try:
            with pytest.raises(psycopg.OperationalError):
                db.execute("SELECT 1")
            assert nodes_reached() == {1, 2, 3} - {frozen}
        finally:
            os.kill(victim, signal.SIGCONT)
        eventually(lambda: nodes_reached() == {1, 2, 3})
