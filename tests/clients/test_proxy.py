"""Stock clients behind `baton proxy`, with TLS on both of its sides, while real nodes fail."""

import os
import signal
import socket
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import replace
from pathlib import Path

import psycopg
import pytest

from cluster import (
    PASSWORD,
    Node,
    baton,
    baton_up,
    certify,
    eventually,
    free_ports,
    freeze,
    own_processes,
    wait_for,
)
from paying import paying

pytestmark = own_processes


@pytest.fixture
def encrypted(monkeypatch: pytest.MonkeyPatch) -> Iterator[list[Node]]:
    monkeypatch.setenv("BATON_ENCRYPT_LOOPBACK", "1")
    with baton_up() as nodes:
        yield nodes


def proxy_of(nodes: list[Node]) -> tuple[Node, int]:
    """The address and the process of the proxy that `baton up` has started."""
    found = nodes[0].run("pgrep", "-af", f" proxy .*--nodes {nodes[0].host}:{nodes[0].port},")
    words = found.split()
    port = words[words.index("--listen") + 1].rpartition(":")[2]
    return replace(nodes[0], port=int(port)), int(words[0])


def restart(nodes: list[Node], pids: list[int], how: signal.Signals) -> None:
    """Ends these processes, and waits until `baton up` has made the cluster whole again."""
    for pid in pids:
        os.kill(pid, how)
    eventually(lambda: not any(Path(f"/proc/{pid}").exists() for pid in pids))
    await_whole(nodes)


def await_whole(nodes: list[Node]) -> None:
    eventually(lambda: all(node.answers("SELECT count(*) FROM baton_nodes", "3") for node in nodes))


@contextmanager
def frozen(nodes: list[Node], victim: Node) -> Iterator[None]:
    pid = victim.pid()
    freeze(pid)
    try:
        other = next(node for node in nodes if node != victim)
        eventually(lambda: other.answers("SELECT count(*) FROM baton_nodes", "2"))
        yield
    finally:
        os.kill(pid, signal.SIGCONT)
    await_whole(nodes)


def test_five_pools_pay_once_through_every_fault(encrypted: list[Node], tmp_path: Path) -> None:
    nodes = encrypted
    with paying(proxy_of(nodes)[0], tmp_path) as payers:
        for how in [signal.SIGKILL, signal.SIGTERM]:
            for node in nodes:
                restart(nodes, [node.pid()], how)
                payers.await_progress()
        for node in nodes:
            with frozen(nodes, node):
                payers.await_progress()
        restart(nodes, [nodes[0].storage_pid(0), *(node.pid() for node in nodes)], signal.SIGKILL)
        payers.await_progress()


def test_a_session_keeps_its_state_and_its_cancel_key(encrypted: list[Node]) -> None:
    nodes = encrypted
    nodes[0].psql("CREATE ROLE clerk; CREATE TABLE notes (n int); GRANT ALL ON notes TO clerk")
    with psycopg.connect(proxy_of(nodes)[0].url(), autocommit=True, prepare_threshold=0) as db:
        notices: list[str | None] = []
        db.add_notice_handler(lambda notice: notices.append(notice.severity))
        db.execute("SET ROLE clerk")
        who = "SELECT current_user, baton_node_id()"
        restart(nodes, [nodes[db.execute(who).fetchall()[0][1] - 1].pid()], signal.SIGKILL)
        assert db.execute(who).fetchall()[0][0] == "clerk"

        rows = "".join(f"{n}\n" for n in range(100_000)).encode()
        with db.cursor().copy("COPY notes FROM STDIN") as copy:
            copy.write(rows)
        with db.cursor().copy("COPY (TABLE notes ORDER BY n) TO STDOUT") as copy:
            assert b"".join(copy) == rows
        db.execute("DROP TABLE IF EXISTS missing")
        assert "NOTICE" in notices

        db.pgconn.send_query(b"SELECT pg_sleep(600)")
        sleepers = "SELECT count(*) FROM pg_stat_activity WHERE query = 'SELECT pg_sleep(600)'"
        eventually(lambda: nodes[0].answers(sleepers, "1"))
        db.cancel_safe()
        result = db.pgconn.get_result()
        assert result and b"user request" in result.error_message
        assert db.pgconn.get_result() is None


def test_a_killed_proxy_resets_its_clients_and_had_no_secret(encrypted: list[Node]) -> None:
    """After an orderly end, lib/pq sends a statement again, though it may have committed."""
    proxy, pid = proxy_of(encrypted)
    variables = Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")
    assert any(it.startswith(b"BATON_SUPERVISED=") for it in variables)
    assert not any(it.startswith((b"BATON_SECRET", b"BATON_PASSWORD")) for it in variables)
    with (
        closing(psycopg.connect(proxy.url())) as db,
        socket.socket(fileno=os.dup(db.fileno())) as line,
    ):
        db.execute("SELECT 1")
        line.settimeout(60)
        os.kill(pid, signal.SIGKILL)
        with pytest.raises(ConnectionResetError):
            line.recv(1)


def test_nodes_are_verified_and_passwords_bind_only_to_a_listed_proxy(tmp_path: Path) -> None:
    for authority in ["ours", "theirs"]:
        certify(tmp_path, authority)
    node, listed, other = (certify(tmp_path, name, "ours") for name in ["node", "listed", "other"])
    with ExitStack() as stack:

        def start(name: str, command: str, *options: str) -> int:
            """The command ends with the option of an address. Returns its port, once open."""
            port = free_ports()
            words = [*command.split(), f"127.0.0.1:{port}", *options]
            stack.enter_context(baton(tmp_path / f"{name}.log", *words))
            with socket.socket() as probe:
                eventually(lambda: probe.connect_ex(("127.0.0.1", port)) == 0)
            return port

        storage = start("s", f"storage --create --dir {tmp_path}/data --cache 64MiB --listen")
        command = f"node --id 1 --storage 127.0.0.1:{storage} --peer 127.0.0.1:0 --cache 64MiB"
        sql = start("n", f"{command} --sql", *node, f"--proxy-certs={tmp_path}/listed")

        def proxy(name: str, certificate: list[str], authority: str | None) -> str:
            trust = f"--node-ca {tmp_path / authority}" if authority else ""
            command = f"proxy --nodes 127.0.0.1:{sql} {trust} --listen"
            front = Node(
                "127.0.0.1", start(name, command, *certificate), "baton", PASSWORD, "baton"
            )
            return f"{front.url()}?sslmode=verify-full&sslrootcert={tmp_path}/ours"

        psycopg.connect(proxy("listed", listed, "ours"), channel_binding="require").close()
        for unbound in proxy("unlisted", other, "ours"), proxy("trusting", listed, None):
            psycopg.connect(unbound).close()
            with pytest.raises(psycopg.OperationalError, match="channel binding"):
                psycopg.connect(unbound, channel_binding="require")
        proxy("wary", listed, "theirs")
        wait_for(tmp_path / "wary.log", "UnknownIssuer")
        assert "takes sessions" not in (tmp_path / "wary.log").read_text()
