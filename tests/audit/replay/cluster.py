"""Real Baton processes, each with a network namespace and a clock of its own."""

import json
import os
import random
import resource
import secrets
import shutil
import socket
import struct
import subprocess
import time
from argparse import Namespace
from pathlib import Path

from .client import PASSWORD, Address

BATON = os.environ.get("BATON", "")


class Cluster:
    """Must be made in new network, mount and process namespaces, as `run` does."""

    def __init__(self, folder: str, o: Namespace) -> None:
        self.folder, self.o = folder, o
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.exits: list[tuple[str, int, float]] = []
        self.cuts: dict[tuple[str, str], int] = {}
        self.nodes = [f"n{i}" for i in range(1, o.nodes + 1)]
        self.stores = [f"s{i}" for i in range(1, o.stores + 1)]
        self.blocks, self.proxies = (
            [f"b{i}" for i in range(1, o.blocks + 1)],
            [f"p{i}" for i in range(1, o.proxies + 1)],
        )
        self.disks = self.stores + self.blocks
        self.hosts = hosts = self.nodes + self.disks + self.proxies
        self.ip = {h: f"10.79.0.{i + 1}" for i, h in enumerate(hosts)}
        self.sql = {h: (self.ip[h], 5432) for h in self.nodes + self.proxies}
        self.storage = ",".join(f"{self.ip[h]}:7000" for h in self.stores)
        self.env = os.environ | {
            "BATON_SECRET": secrets.token_hex(32),
            "BATON_PASSWORD": PASSWORD,
            "BATON_CREATE": "1",
            "BATON_ALLOW_UNVERIFIED_NODES": "1",
            "RUST_BACKTRACE": "1",
        }
        self.commands: dict[str, list[str]] = {}
        caches = o.cache.split(",")
        for h in self.stores:
            os.makedirs(f"{folder}/{h}", exist_ok=True)
            self.commands[h] = [
                "storage",
                "--dir",
                f"{folder}/{h}",
                "--listen",
                f"{self.ip[h]}:7000",
                "--cache",
                o.store_cache,
                "--threads",
                "2",
            ]
            self.commands[h] += ["--mirrors", self.storage] * (o.stores > 1) + [
                "--block-servers",
                str(o.blocks),
                "--copies",
                str(o.copies),
            ] * bool(o.blocks)
        for h in self.blocks:
            os.makedirs(f"{folder}/{h}", exist_ok=True)
            self.commands[h] = [
                "blocks",
                "--dir",
                f"{folder}/{h}",
                "--listen",
                f"{self.ip[h]}:7003",
                "--storage",
                self.storage,
                "--cache",
                o.store_cache,
                "--threads",
                "1",
            ]
        for h in self.proxies:
            self.commands[h] = [
                "proxy",
                "--listen",
                f"{self.ip[h]}:5432",
                "--nodes",
                ",".join(f"{self.ip[n]}:5432" for n in self.nodes),
                "--memory",
                "64MiB",
                "--threads",
                "1",
                "--allow-plain",
            ]
            self.commands[h] += ["--http", f"{self.ip[h]}:7002"] + ["--spread-sessions"] * o.spread
        for i, h in enumerate(self.nodes):
            ip = self.ip[h]
            self.commands[h] = [
                "node",
                "--id",
                h[1:],
                "--storage",
                self.storage,
                "--sql",
                f"{ip}:5432",
                "--peer",
                f"{ip}:7001",
                "--http",
                f"{ip}:7002",
                "--cache",
                caches[i % len(caches)],
                "--threads",
                str(o.threads),
                "--silence-ms",
                str(o.silence),
                "--allow-plain",
                "--spill-dir",
                folder,
            ]
        self.net(
            None,
            "link set lo up",
            "link add name hub type bridge",
            "addr add 10.79.0.254/24 dev hub",
            "link set hub up",
        )
        for h in hosts:
            self.net(
                None,
                f"netns add {h}",
                f"link add name v{h} type veth peer name eth0 netns {h}",
                f"link set v{h} master hub up",
            )
            self.net(
                h,
                "link set lo up",
                f"link set eth0 address {self.mac(h)}",
                f"addr add {self.ip[h]}/24 dev eth0",
                "link set eth0 up",
            )
        if o.skew:
            source = Path(__file__).with_name("skew.c")
            subprocess.run(
                ["cc", "-O2", "-shared", "-fPIC", "-o", f"{folder}/skew.so", source], check=True
            )
        for h in self.hosts:
            self.shift(h, random.uniform(-o.skew, o.skew))

    def shift(self, h: str, seconds: float) -> None:
        file = os.open(f"{self.folder}/{h}.skew", os.O_WRONLY | os.O_CREAT)
        os.write(file, struct.pack("q", int(seconds * 1e9)))
        os.close(file)

    def mac(self, h: str) -> str:
        return f"02:00:00:00:00:{int(self.ip[h].split('.')[-1]):02x}"

    def net(self, h: str | None, *lines: str) -> None:
        subprocess.run(
            ["ip"] + (["-n", h] if h else []) + ["-batch", "-"],
            input="\n".join(lines) + "\n",
            text=True,
            check=True,
        )

    def route(self, links: list[tuple[str, str]], change: int) -> None:
        """Drops packets from a to b by a wrong hardware address. Cuts nest, by a count."""
        for link in links:
            self.cuts[link] = self.cuts.get(link, 0) + change
        for a in {a for a, _ in links}:
            macs = {
                b: "02:00:00:00:ff:ff" if self.cuts[a, b] else self.mac(b)
                for x, b in links
                if x == a
            }
            self.net(
                a,
                *[
                    f"neigh replace {self.ip[b]} lladdr {mac} nud permanent dev eth0"
                    for b, mac in macs.items()
                ],
            )

    def inside(self, h: str, *words: str) -> None:
        subprocess.run(["ip", "netns", "exec", h, *words], check=True)

    def reset(self, h: str) -> None:
        """Aborts h's connections within the cluster, if the kernel can."""
        subprocess.run(
            [
                "ip",
                "netns",
                "exec",
                h,
                "ss",
                "-K",
                "state",
                "established",
                "not",
                "dst",
                "10.79.0.254",
            ],
            capture_output=True,
        )

    def start(self, h: str) -> None:
        def prepare() -> None:
            if self.o.memory and h in self.nodes:
                resource.setrlimit(resource.RLIMIT_DATA, (self.o.memory << 20,) * 2)

        env = self.env
        if self.o.skew:
            env = env | {"LD_PRELOAD": f"{self.folder}/skew.so", "SKEW": f"{self.folder}/{h}.skew"}
        if h not in self.running:
            with open(f"{self.folder}/{h}.log", "ab") as log:
                self.running[h] = subprocess.Popen(
                    ["nsenter", f"--net=/run/netns/{h}", BATON] + self.commands[h],
                    env=env,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    preexec_fn=prepare,
                )

    def revive(self) -> None:
        """Restarts what ended by itself, and notes that."""
        for h, p in list(self.running.items()):
            if p.poll() is not None:
                self.exits.append((h, self.running.pop(h).returncode, time.monotonic()))
                self.start(h)

    def signal(self, h: str, how: int) -> None:
        if h in self.running:
            self.running[h].send_signal(how)

    def kill(self, *hosts: str) -> None:
        dying = [self.running.pop(h) for h in hosts if h in self.running]
        for p in dying:
            p.kill()
        for p in dying:
            p.wait()

    def wipe(self, h: str) -> None:
        shutil.rmtree(f"{self.folder}/{h}")
        os.mkdir(f"{self.folder}/{h}")

    def restored(self, backup: str) -> tuple[subprocess.Popen[bytes], Address]:
        """Starts a database of its own from a backup, and returns its process and address."""
        place = f"{self.folder}/restored"
        shutil.rmtree(place, ignore_errors=True)
        env = {k: v for k, v in self.env.items() if k != "BATON_CREATE"}
        subprocess.run(
            [BATON, "restore", "--from", backup, "--dir", place],
            env=env,
            check=True,
            capture_output=True,
        )
        with open(f"{self.folder}/restored.log", "ab") as log:
            return subprocess.Popen(
                [
                    BATON,
                    "up",
                    "--dir",
                    place,
                    "--nodes",
                    "1",
                    "--port",
                    "21000",
                    "--cache",
                    "64MiB",
                    "--threads",
                    "2",
                ],
                env=env,
                stdout=log,
                stderr=log,
            ), ("127.0.0.1", 21000)

    def operate(self, *words: str, timeout: float = 90) -> subprocess.CompletedProcess[str]:
        try:
            return subprocess.run(
                [BATON, *words, "--storage", self.storage],
                env=self.env,
                capture_output=True,
                text=True,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(words, -1, "", "timed out")

    def metrics(self, h: str) -> dict[str, float]:
        try:
            with socket.create_connection((self.ip[h], 7002), 0.5) as link:
                link.sendall(
                    b"GET /metrics HTTP/1.1\r\nHost: %s\r\nConnection: close\r\n\r\n"
                    % self.ip[h].encode()
                )
                lines = link.makefile().read().splitlines()
        except OSError:
            return {}
        return {
            line.rsplit(None, 1)[0][6:]: float(line.split()[-1])
            for line in lines
            if line.startswith("baton_")
        }

    def in_sync(self) -> bool:
        asked = self.operate("status", "--json", timeout=5)
        if asked.returncode:
            return False
        status = json.loads(asked.stdout)
        blocks = status["blocks"] or dict(servers=[], short_slices=0, slices_moving=0)
        return (
            all(s["state"] == "in sync" for s in status["storage"] + blocks["servers"])
            and not blocks["short_slices"]
            and not blocks["slices_moving"]
        )

    def whole(self, seconds: float = 40) -> bool:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            self.revive()
            if (
                all(
                    m.get("can_commit") and m["members"] == len(self.nodes)
                    for m in map(self.metrics, self.nodes)
                )
                and self.in_sync()
            ):
                return True
            time.sleep(0.1)
        return False

    def close(self) -> None:
        self.kill(*list(self.running))
        self.net(None, *[f"netns del {h}" for h in self.hosts])
        for h in self.disks:
            shutil.rmtree(f"{self.folder}/{h}", ignore_errors=True)
