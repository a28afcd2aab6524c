"""The faults, and the choice of their victims."""

import glob
import os
import random
import signal
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable, Iterator

from .clients import now
from .cluster import BATON, Cluster
from .model import Record

KINDS = (
    "kill,freeze,term,cut,minority,link,reset,two,store,store-freeze,store-cut,wipe,rot,"
    "proxy-cut,proxy-freeze,proxy-kill,proxy-link,lossy,clock,blackout,backup"
)


Resume = Callable[[], object]
"""Resumes the slot that an abandoned replica has left in doubt."""


class Faults:
    """Each fault yields the seconds until its next step, so several can overlap."""

    def __init__(self, c: Cluster, o: Namespace, resume: Resume) -> None:
        self.c, self.o, self.resume = c, o, resume
        self.log: list[Record] = []
        self.busy: set[str] = set()
        self.backups: list[tuple[str, float, float]] = []
        self.seen: dict[tuple[str, str], float] = {}

    def watch(self) -> None:
        for h in self.c.nodes + self.c.proxies:
            if h not in self.busy:
                for name, value in self.c.metrics(h).items():
                    self.seen[h, name] = max(value, self.seen.get((h, name), 0))

    def node(self) -> str:
        """Mostly the one that commits most."""
        free = [h for h in self.c.nodes if h not in self.busy]

        def count() -> dict[str, float]:
            return {h: self.c.metrics(h).get("commits_total", 0) for h in free}

        if random.random() < 0.4:
            return random.choice(free)
        before = count()
        time.sleep(0.1)
        after = count()
        return max(free, key=lambda h: after[h] - before[h])

    def victims(self, kind: str) -> list[str]:
        c = self.c
        if kind in ("blackout", "abandon"):
            return [] if self.busy or kind == "abandon" and not c.in_sync() else c.nodes + c.disks
        if kind in ("clock", "backup"):
            return ["none"]
        if kind.startswith("proxy"):
            return [h for h in [random.choice(c.proxies)] if h not in self.busy]
        if kind in ("wipe", "rot") and (len(c.stores) < 3 or not c.in_sync()):
            return []
        if kind.startswith("store") or kind in ("wipe", "rot"):
            return (
                []
                if self.busy & set(c.disks) or not c.in_sync()
                else [random.choice(c.disks if c.o.copies == 3 else c.stores)]
            )
        room = (
            len(c.nodes) // 2
            + (len(c.nodes) == 3 and kind == "two")
            - len(self.busy & set(c.nodes))
        )
        if room < 1 + (kind == "two"):
            return []
        first = self.node()
        return [first] + [
            random.choice([h for h in c.nodes if h != first and h not in self.busy])
        ] * (kind == "two")

    def strike(self, kind: str, hosts: list[str], entry: Record) -> Iterator[float]:
        c, h, length = self.c, hosts[0], random.choice([0.1, 0.3, 0.7, 1.5, 2.5]) * self.o.stretch
        if kind in ("kill", "two", "store", "wipe", "proxy-kill", "blackout"):
            for group in [hosts] if kind == "blackout" else [[each] for each in hosts]:
                c.kill(*group)
                yield random.random() * 0.1
            if kind == "wipe":
                c.wipe(h)
            yield length
            for each in hosts:
                c.start(each)
        elif kind == "abandon":
            gone = random.choice(c.stores)
            c.kill(*hosts)
            for each in hosts:
                if each != gone:
                    c.start(each)
            yield 1
            while c.operate(
                "abandon",
                "--mirror",
                f"{c.ip[gone]}:7000",
                *["--trust-folders"] * (now() > entry["start"] + 6),
            ).returncode:
                yield 0.3
            yield 1
            c.wipe(gone)
            c.start(gone)
            self.resume()
        elif kind == "proxy-away":
            c.signal(h, signal.SIGSTOP)
            for node in c.nodes[:2]:
                c.kill(node)
                c.start(node)
                yield 2
            yield 62
            c.signal(h, signal.SIGCONT)
        elif kind.endswith("freeze"):
            c.signal(h, signal.SIGSTOP)
            yield length
            c.signal(h, signal.SIGCONT)
        elif kind == "term":
            process = c.running.pop(h)
            process.terminate()
            while process.poll() is None:
                yield 0.05
            c.start(h)
        elif kind == "reset":
            for _ in range(3):
                c.reset(h)
                yield random.random() * 0.3
        elif kind == "lossy":
            c.inside(
                h,
                "nft",
                (
                    "add table ip loss; add chain ip loss in "
                    f"{{ type filter hook input priority 0; }}; add rule ip loss in ip saddr != "
                    f"10.79.0.254 numgen random mod 100 < {random.choice([2, 5, 15])} drop"
                ),
            )
            yield length + 1
            c.inside(h, "nft", "delete table ip loss")
        elif kind == "clock":
            c.shift(random.choice(c.nodes + c.stores * 2), random.uniform(-1, 1) * self.o.skew)
        elif kind == "rot":
            for path in sorted(glob.glob(f"{c.folder}/{h}/**/*", recursive=True)):
                if (
                    os.path.isfile(path)
                    and "block" in path[len(c.folder) :]
                    and os.path.getsize(path) > 8192
                ):
                    with open(path, "r+b") as file:
                        for _ in range(5):
                            at = random.randrange(min(os.path.getsize(path), 8 << 20))
                            if any(old := os.pread(file.fileno(), 8, at)):
                                os.pwrite(file.fileno(), bytes(b ^ 255 for b in old), at)
            self.o.faults = self.o.faults.replace("wipe", "store").replace("rot", "store")
        elif kind == "backup":
            place, sent = f"{c.folder}/backup{len(self.backups)}-{now()}", now()
            process = subprocess.Popen(
                [BATON, "backup", "--storage", c.storage, "--to", place],
                env=c.env,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            while process.poll() is None:
                yield 0.05
            self.backups += [(place, sent, now())] * (process.returncode == 0)
        else:
            peers = [n for n in c.nodes if n != h]
            others = {
                "minority": peers,
                "link": [random.choice(peers)],
                "proxy-link": [random.choice(peers)],
            }.get(kind) or [x for x in c.hosts if x != h]
            links = [(h, x) for x in others] + [(x, h) for x in others] * (
                kind == "minority" or random.random() < 0.7
            )
            c.route(links, 1)
            entry["cut"] = now()
            yield length * (2 if kind.startswith("proxy") else 1)
            entry["healed"] = now()
            c.route(links, -1)

    def strand(self, end: float) -> Iterator[float]:
        while now() < end - 3:
            yield self.o.gap * random.uniform(0.5, 1.5)
            self.watch()
            kind = random.choice(self.o.faults.split(","))
            if kind == "none" or now() > end - 3 or not (hosts := self.victims(kind)):
                continue
            entry = dict(what="fault", kind=kind, hosts=hosts, start=now(), wall=time.time())
            self.busy |= set(hosts)
            yield from self.strike(kind, hosts, entry)
            self.log.append(entry | dict(end=now()))
            give_up = now() + 15
            while now() < give_up and not all(
                self.c.metrics(h).get("can_commit") for h in hosts if h in self.c.nodes
            ):
                yield 0.1
            self.busy -= set(hosts)

    def run(self, end: float) -> None:
        due = {self.strand(end): now() + 2 for _ in range(self.o.strands)}
        while due:
            strand = min(due, key=due.__getitem__)
            time.sleep(max(0, due.pop(strand) - now()))
            self.c.revive()
            if (pause := next(strand, None)) is not None:
                due[strand] = now() + pause
