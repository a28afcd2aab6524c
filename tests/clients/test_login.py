"""Log-in rules, client certificates and the audit log, at a node and through proxies."""

import json
import socket
import ssl
import struct
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import psycopg
import pytest

from cluster import PASSWORD, baton, certify, eventually, free_ports, own_processes, wait_for

pytestmark = own_processes

RULES = """
host    all  all      127.0.0.66/32  reject
hostssl all  +robots  all            cert
hostssl all  careful  all            scram-sha-256 clientcert=verify-full
host    all  baton    127.0.0.0/8    scram-sha-256
"""


@dataclass
class Site:
    folder: Path
    node: int
    listed: int
    unlisted: int

    def log_in(self, port: int, user: str, certificate: str = "none", password: str = "") -> str:
        """The session's user, or the error."""
        file = self.folder / certificate
        options = f"host=127.0.0.1 port={port} user={user} dbname=baton sslmode=require"
        try:
            with psycopg.connect(
                options, sslcert=str(file), sslkey=f"{file}.key", password=password
            ) as session:
                return str(session.execute("SELECT session_user").fetchall()[0][0])
        except psycopg.OperationalError as error:
            return str(error)

    def entries(self) -> list[dict[str, object]]:
        lines = (self.folder / "audit-1").read_text().split("\n")[:-1]
        return [json.loads(line) for line in lines]


def answer(port: int, source: str, options: bytes = b"") -> bytes:
    """The start of what a caller at this address is told."""
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with socket.create_connection(("127.0.0.1", port), source_address=(source, 0)) as plain:
        plain.sendall(struct.pack("!ii", 8, 80877103))
        assert plain.recv(1) == b"S"
        with context.wrap_socket(plain) as caller:
            body = b"user\0baton\0database\0baton\0" + options + b"\0"
            caller.sendall(struct.pack("!ii", len(body) + 8, 3 << 16) + body)
            return caller.recv(4096)


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    for authority in ["ours", "theirs"]:
        certify(tmp_path, authority)
    shown = {name: certify(tmp_path, name, "ours") for name in ["node", "listed", "unlisted"]}
    for name, authority in [("robot", "ours"), ("careful", "ours"), ("forged", "theirs")]:
        certify(tmp_path, name, authority)
    (tmp_path / "clients").write_text((tmp_path / "ours").read_text())
    (tmp_path / "rules").write_text(RULES)
    with ExitStack() as stack:

        def start(name: str, command: str) -> int:
            """The command ends with the option of an address. Returns its port, once open."""
            port = free_ports()
            words = [*command.split(), f"127.0.0.1:{port}", *shown.get(name, [])]
            stack.enter_context(baton(tmp_path / f"{name}.log", *words))
            with socket.socket() as probe:
                eventually(lambda: probe.connect_ex(("127.0.0.1", port)) == 0)
            return port

        storage = start("s", f"storage --create --dir {tmp_path}/data --cache 64MiB --listen")
        checks = f"--client-ca {tmp_path}/clients"
        node = start(
            "node",
            f"node --id 1 --storage 127.0.0.1:{storage} --peer 127.0.0.1:0 --cache 64MiB {checks}"
            f" --login-rules {tmp_path}/rules --proxy-certs {tmp_path}/listed"
            f" --audit-log {tmp_path}/audit-{{node}} --sql",
        )
        proxy = f"proxy --nodes 127.0.0.1:{node} --node-ca {tmp_path}/ours {checks} --listen"
        site = Site(tmp_path, node, start("listed", proxy), start("unlisted", proxy))
        options = f"host=127.0.0.1 port={site.listed} user=baton password={PASSWORD}"
        with psycopg.connect(options) as admin:
            admin.execute("CREATE USER careful PASSWORD 'sesame'; CREATE USER outsider")
            admin.execute("CREATE USER robot; CREATE USER forged; CREATE USER unlisted")
            admin.execute("CREATE ROLE robots ROLE robot, forged, unlisted")
        yield site


def test_a_certificate_logs_in_only_its_own_user(site: Site) -> None:
    for port in site.node, site.listed:
        assert site.log_in(port, "robot", "robot") == "robot"
        assert "requires a valid client certificate" in site.log_in(port, "robot")
        assert "requires a valid client certificate" in site.log_in(port, "forged", "forged")
        assert "certificate authentication failed" in site.log_in(port, "robot", "careful")
        assert site.log_in(port, "careful", "careful", "sesame") == "careful"
        assert "password authentication failed" in site.log_in(port, "careful", "careful", "?")
        assert "requires a valid" in site.log_in(port, "careful", password="sesame")
        assert "no log-in rule" in site.log_in(port, "outsider", password="?")
        assert site.log_in(port, "baton", "forged", PASSWORD) == "baton"
    # Neither this proxy's word counts, nor its own certificate.
    for user in "robot", "unlisted":
        assert "requires a valid" in site.log_in(site.unlisted, user, "robot")
    assert site.log_in(site.unlisted, "baton", password=PASSWORD) == "baton"

    eventually(lambda: sum(entry["event"] == "login" for entry in site.entries()) == 8)
    robots = [it for it in site.entries() if it.get("user") == "robot" and it["event"] == "login"]
    assert [(it["method"], "via" in it) for it in robots] == [
        ("certificate", False),
        ("certificate", True),
    ]
    assert "sesame" not in str(site.entries())


def test_a_proxy_is_listed_by_its_present_certificate_though_it_has_sessions(site: Site) -> None:
    options = f"host=127.0.0.1 port={site.listed} user=baton password={PASSWORD}"
    with ExitStack() as stack:
        # Each of the proxy's workers gets one, and so keeps its trunk.
        sessions = [stack.enter_context(psycopg.connect(options)) for _ in range(8)]
        certify(site.folder, "listed", "ours")
        for log in "node.log", "listed.log":
            wait_for(site.folder / log, "reloaded the")
        assert site.log_in(site.listed, "robot", "robot") == "robot"
        for session in sessions:
            assert session.execute("SELECT 1").fetchall() == [(1,)]


def test_rules_go_by_the_address_that_the_node_can_trust_and_follow_their_file(site: Site) -> None:
    for port in site.node, site.listed:
        assert b"from 127.0.0.66 with TLS" in answer(port, "127.0.0.66")
        assert b"SCRAM" in answer(port, "127.0.0.67")
    assert b"SCRAM" in answer(site.unlisted, "127.0.0.66")

    (site.folder / "rules").write_text("host all all all trust")
    wait_for(site.folder / "node.log", 'line 1: "trust" is not')
    assert site.log_in(site.node, "robot", "robot") == "robot"
    (site.folder / "rules").write_text("hostssl all all all cert")
    wait_for(site.folder / "node.log", "reloaded the --login-rules")
    for port in site.node, site.listed:
        assert b"requires a valid" in answer(port, "127.0.0.1", b"_pq_.baton_tls\0=baton\0")


def test_a_revoked_certificate_is_refused(site: Site) -> None:
    (site.folder / "index").touch()
    (site.folder / "number").write_text("01")
    config = "[ca]\ndefault_ca=it\n[it]\ndatabase=index\ncrlnumber=number\ndefault_md=sha256\n"
    (site.folder / "config").write_text(config)
    for action in "-revoke robot", "-gencrl -crldays 1 -out list":
        command = f"openssl ca -config config -cert ours -keyfile ours.key {action}"
        subprocess.run(command.split(), cwd=site.folder, check=True, capture_output=True)
    with (site.folder / "clients").open("a") as authorities:
        authorities.write((site.folder / "list").read_text())
    ports = site.node, site.listed
    eventually(lambda: all("requires a valid" in site.log_in(it, "robot", "robot") for it in ports))
    for port in ports:
        assert site.log_in(port, "careful", "careful", "sesame") == "careful"
