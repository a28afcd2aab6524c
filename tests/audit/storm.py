#!/usr/bin/env python3
"""Starts a cluster on this machine, records its clients through faults, and checks the record."""

import argparse
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from history import Fault
from hosts import Cluster, Host
from workload import MIXES

HERE = Path(__file__).parent
HEALING = 30.0
"""Seconds that the cluster has to be whole again, once a fault is undone."""


class Storm:
    """Each fault returns once it has been undone."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.random = cluster, random.Random(seed)
        self.errands = 0
        """How many were sent in the calm before each fault."""
        self.oldest = self.successor = self.home = cluster.nodes[0]
        self.cut_at = self.healed_at = 0.0

    def linger(self) -> None:
        """Some faults are undone before the others have finished reacting to them."""
        time.sleep(self.random.choice([0.2, 0.6, 2, 3]))

    def kill(self, *victims: Host, signal: int = SIGKILL, wipe: bool = False) -> list[Host]:
        victims = tuple(dict.fromkeys(victims))
        for victim in victims:
            victim.signal(signal)
            time.sleep(self.random.random() * 0.05)
        self.linger()
        for victim in victims:
            victim.wait()
            if wipe:
                shutil.rmtree(victim.folder)
            victim.start()
        return list(victims)

    def pause(self, victim: Host) -> list[Host]:
        victim.signal(SIGSTOP)
        self.linger()
        victim.signal(SIGCONT)
        return [victim]

    def cut(self, side: list[Host], others: list[Host], one_way: bool = False) -> list[Host]:
        others = [host for host in others if host not in side]
        for host in side:
            host.ignore(others)
        for host in [] if one_way else others:
            host.ignore(side)
        self.cut_at = time.time()
        time.sleep(3)
        self.healed_at = time.time()
        for host in side + others:
            host.ignore([])
        return side + others if len(others) == 1 else side

    def faults(self) -> dict[str, Callable[[], list[Host]]]:
        """Each returns the hosts that it may have kept from answering."""
        nodes, servers, hosts = self.cluster.nodes, self.cluster.servers, self.cluster.hosts

        def server() -> Host:
            return self.random.choice(servers)

        faults = {
            "kill the oldest": lambda: self.kill(self.oldest),
            "kill the home": lambda: self.kill(self.home),
            "kill the two oldest": lambda: self.kill(self.oldest, self.successor),
            "kill the home and another": lambda: self.kill(self.home, self.random.choice(nodes)),
            "stop the home": lambda: self.kill(self.home, signal=SIGTERM),
            "pause the oldest": lambda: self.pause(self.oldest),
            "pause the home": lambda: self.pause(self.home),
            "minority of the oldest": lambda: self.cut([self.oldest, self.successor], nodes),
            "minority of the home, without storage": lambda: self.cut([self.home], hosts),
            "deafen the oldest": lambda: self.cut([self.oldest], nodes, one_way=True),
            "cut one link": lambda: self.cut([self.oldest], [self.successor]),
            "kill a server and the home": lambda: self.kill(server(), self.home),
            "pause a server": lambda: self.pause(server()),
            "kill all storage": lambda: self.kill(*servers),
            "kill everything": lambda: self.kill(*self.random.sample(hosts, len(hosts))),
        }
        if len(servers) > 1:
            faults["wipe a mirror"] = lambda: self.kill(server(), wipe=True)
            faults["cut off a mirror"] = lambda: self.cut([server()], hosts)
        return faults

    def await_health(self) -> None:
        deadline = time.time() + HEALING
        while not self.cluster.is_whole():
            for host in self.cluster.hosts:
                host.signal(0)
            if time.time() > deadline:
                raise SystemExit(f"the cluster is not whole again: {self.cluster.status()}")
            time.sleep(0.1)

    def aim(self) -> None:
        """All nodes have the same load, so the hottest rows' home sends the fewest errands."""
        time.sleep(1)
        before = {node: node.errands() for node in self.cluster.nodes}
        time.sleep(1.5)
        sent = {node: max(0, node.errands() - count) for node, count in before.items()}
        self.errands += sum(sent.values())
        self.home = min(sent, key=sent.__getitem__)
        self.await_health()
        self.oldest, self.successor, *_ = self.cluster.by_age()

    def strike(self, name: str) -> list[Fault]:
        start = time.time()
        struck = self.faults()[name]()
        self.await_health()
        print(f"{start:.1f} to {time.time():.1f}: {name}: {[host.name for host in struck]}")
        nodes = [host.sql for host in struck if host in self.cluster.nodes]
        is_outage = 2 * (len(struck) - len(nodes)) > len(self.cluster.servers)
        faults = [Fault("outage" if is_outage else "down", start, time.time(), nodes)]
        if name.startswith("minority"):
            faults.append(Fault("minority", self.cut_at, self.healed_at, nodes))
        return faults


def audit(cluster: Cluster, options: argparse.Namespace) -> bool:
    storm, history = Storm(cluster, options.seed), options.folder / "history"
    storm.await_health()
    load = [f"--seconds={options.seconds}", f"--processes={options.processes}"]
    load.append(f"--mix={options.mix}")
    addresses = [node.sql for node in cluster.nodes]
    command = [sys.executable, str(HERE / "record.py"), str(history), *addresses, *load]
    recorder = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    assert recorder.stdout
    end = float(recorder.stdout.readline().split()[-1])
    names = storm.random.sample([*storm.faults()], len(storm.faults()))
    faults: list[Fault] = []
    struck: Counter[str] = Counter()
    for name in itertools.cycle(names):
        storm.aim()
        if time.time() > end - 3:
            break
        faults += storm.strike(name)
        struck[name] += 1
    described = options.folder / "faults.json"
    described.write_text(json.dumps(faults, default=vars))
    print(f"{struck.total()} faults of {len(struck)} kinds, {storm.errands} errands between them")
    if recorder.wait():
        return False
    check = cluster.run("check")
    print(f"baton check exits {check.returncode}: {check.stdout}{check.stderr}".strip())
    for host in cluster.hosts:
        host.signal(SIGKILL)
    verdict = subprocess.call([sys.executable, HERE / "check.py", history, "--faults", described])
    return storm.errands > 0 and not check.returncode and not verdict


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("baton", help="the program to test")
    parser.add_argument("folder", type=Path, help="a new folder for the data, logs and record")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--storage-servers", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--processes", type=int, default=4, help="of 25 clients each")
    parser.add_argument("--mix", choices=MIXES, default="mixed")
    parser.add_argument("--seed", type=int, default=0, help="picks the faults' order and lengths")
    options = parser.parse_args()
    if os.getpid() != 1:
        # As the first process of its namespace, it takes all others with it when it ends.
        apart = ["unshare", "--net", "--pid", "--mount-proc", "--kill-child"]
        os.execvp("unshare", [*apart, sys.executable, "-u", *sys.argv])
    options.folder.mkdir(parents=True)
    cluster = Cluster(options.baton, options.folder, options.nodes, options.storage_servers)
    raise SystemExit(not audit(cluster, options))


if __name__ == "__main__":
    main()
