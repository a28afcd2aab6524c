#!/usr/bin/env python3
"""Runs six applications on PostgreSQL, on one Baton node and on three, and checks their data.

Each folder beside this file is an application. It has schema.sql, which also loads it, check.sql,
whose rows must all end in 0, and pgbench scripts named NAME@WEIGHT.sql. The servers run one after
another, and keep their data under $TMPDIR. $BATON is the program, and $PG_BIN the folder of
PostgreSQL's programs.

The targets are `postgres`, `one` node, and three nodes through the `proxy` or with `direct`
connections. With `first`, all clients connect to the first of three nodes, which shows what it
costs to spread them. `relay` is one node behind the proxy, which shows what the proxy costs.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from servers import ENVIRONMENT, Counters, Failure, Servers, psql, tool

HERE = Path(__file__).resolve().parent
APPLICATIONS = ["ledger", "checkout", "parcels", "wholesale", "api", "billing"]
# By the number of nodes.
TARGETS = {0: ["postgres"], 1: ["one", "relay"], 3: ["proxy", "direct", "first"]}
CORES = len(os.sched_getaffinity(0))
UNCOUNTED_SECONDS = 2


@dataclass
class Result:
    rate: float
    # How much each counter rose. There are none if a node was killed.
    rises: Counters
    # In milliseconds, the shortest first. They are kept only at a fixed rate, or from a kill on.
    waits: list[float]
    # The longest in the second before a kill. A backlog from then is part of `waits` too.
    before_kill: float | None

    def cell(self, base: "Result | None") -> str:
        text = f"{self.rate:6.0f}"
        if base and base is not self:
            text += f" ({self.rate / base.rate:.2f})"
        if self.waits:
            p99, longest = self.waits[len(self.waits) * 99 // 100], self.waits[-1]
            text += f" [p99 {p99:.0f} ms, longest {longest:.0f}]"
        if self.before_kill is not None:
            text += f" [{self.before_kill:.0f} before the kill]"
        return text

    def details(self) -> str:
        """Says what a transaction cost, and what it waited for."""
        seconds = self.rises["seconds"]
        transactions = max(1, self.rate * seconds)
        cores, waited, counts = Counters(float), Counters(float), Counters(float)
        for name, rise in self.rises.items():
            if name.startswith("cores "):
                cores[name.removeprefix("cores ")] = rise / seconds
            elif cause := re.match(r'baton_wait_seconds_total.*cause="(\w+)"', name):
                waited[cause[1]] += rise * 1000 / transactions
            elif re.fullmatch(r"baton_\w+_total", name) and not re.search("seconds|bytes", name):
                counts[name[6:-6]] = rise / transactions
        micros = sum(cores.values()) / max(1, self.rate) * 1e6
        lines = [f"{self.rate:.0f} a second, {micros:.0f} µs of processor time each"]
        for title, figures in ("cores", cores), ("ms waited", waited), ("for each", counts):
            if shown := [f"{name} {it:.2f}" for name, it in figures.items() if it >= 0.01]:
                lines.append(f"{title}: {', '.join(shown)}")
        return "\n    ".join(lines)


def load(servers: Servers, folders: list[Path]) -> None:
    ports = next(iter(servers.ports.values()))
    with ThreadPoolExecutor(len(folders)) as pool:
        list(pool.map(lambda folder: psql(ports[0], "-f", folder / "schema.sql"), folders))
        psql(ports[0], "-c", "VACUUM ANALYZE" if "postgres" in servers.ports else "ANALYZE")
        tables = psql(ports[0], "-c", "SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
        warm = "".join(f"SELECT count(t.*) FROM {table} t;" for table in tables.split())
        list(pool.map(lambda port: psql(port, "-c", warm), ports))


def rate_of(output: str) -> float:
    lines = re.findall(r"^progress: ([\d.]+) s, ([\d.]+) tps", output, re.M)
    times = [0.0] + [float(at) for at, _ in lines]
    counted = [
        (at - since, float(tps))
        for since, at, (_, tps) in zip(times, times[1:], lines, strict=False)
        if at > UNCOUNTED_SECONDS + 0.5
    ]
    if not counted or not re.search(r"^number of failed transactions: 0 ", output, re.M):
        raise Failure(output[-1500:])
    return sum(length * tps for length, tps in counted) / sum(length for length, _ in counted)


def take_waits(folder: Path) -> list[tuple[float, float]]:
    """When each transaction ended, and its wait, which pgbench counts from when it was due."""
    waits = []
    for path in folder.glob("waits*"):
        for line in path.read_text().splitlines():
            _, _, micros, _, second, fraction, *_ = line.split()
            waits.append((int(second) + int(fraction) / 1e6, int(micros) / 1000))
        path.unlink()
    return waits


def with_quoted_values(script: Path, folder: Path) -> Path:
    """In a query string, pgbench puts a variable's bare text. Quoted, it has a parameter's type."""
    lines = [
        line if line.startswith("\\") else re.sub(r"(?<!:):\w+", r"'\g<0>'", line)
        for line in script.read_text().splitlines(keepends=True)
    ]
    (folder / script.name).write_text("".join(lines))
    return folder / script.name


def measure(servers: Servers, target: str, folder: Path, options: argparse.Namespace) -> Result:
    ports, kills = servers.ports[target], options.kill and target == "proxy"
    # Seeded by the time, two programs that start together now and then draw the same keys.
    words = f"""-n -M {options.protocol} -P 1 -T {options.seconds} --max-tries=10 --random-seed=rand
        -c {options.clients // len(ports)} -j {max(3, CORES // 4) // len(ports)}"""
    command = [tool("pgbench"), *words.split()]
    for script in folder.glob("*@*.sql"):
        if options.protocol == "simple":
            script = with_quoted_values(script, servers.folder)
        command.append(f"--file={script}@{script.stem.rpartition('@')[2]}")
    if options.rate:
        command.append(f"--rate={options.rate / len(ports)}")
    if options.rate or kills:
        command += ["--log", f"--log-prefix={servers.folder}/waits"]
    clients = [
        subprocess.Popen(
            [*command, f"--port={port}"],
            env=ENVIRONMENT,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        for port in ports
    ]
    rises, killed = Counters(float), None
    try:
        time.sleep(UNCOUNTED_SECONDS)
        since, left = time.time(), options.seconds - UNCOUNTED_SECONDS
        if kills:
            time.sleep(left / 2)
            since, killed = time.time(), servers.kill_busiest_node()
        else:
            before = servers.counters()
            time.sleep(left - 0.3)
            rises.update((name, it - before[name]) for name, it in servers.counters().items())
        outputs = [client.communicate(timeout=left + 60)[0] for client in clients]
    finally:
        for client in clients:
            client.kill()
        if killed:
            servers.restart_node(killed)
    for client, output in zip(clients, outputs, strict=True):
        if client.returncode:
            raise Failure(output[-1500:])
    ends = take_waits(servers.folder)
    waits = sorted(wait for end, wait in ends if end >= since)
    earlier = [wait for end, wait in ends if killed and since - 1 <= end < since]
    return Result(sum(map(rate_of, outputs)), rises, waits, max(earlier, default=None))


def check(port: int, folder: Path) -> None:
    lines = psql(port, "-f", folder / "check.sql").splitlines()
    if wrong := [line for line in lines if not line.endswith("|0")]:
        raise Failure("wrong data: " + "; ".join(wrong))


def parse_options() -> argparse.Namespace:
    formatter = argparse.RawDescriptionHelpFormatter
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=formatter)
    add = parser.add_argument
    add("applications", nargs="*", default=APPLICATIONS, help="names, or paths of such folders")
    add("--targets", default="postgres,one,proxy,direct", help="default: %(default)s")
    add("--clients", type=int, default=72, help="default: %(default)s")
    add("--seconds", type=int, default=6, help="of each run, whose first two don't count")
    add("--threads", type=int, help="of each node (default: its share of 3/5 of the cores)")
    add("--protocol", default="prepared", choices=["prepared", "extended", "simple"])
    add("--rate", type=int, help="transactions a second (default: flat out)")
    add("--kill", action="store_true", help="kill the busiest node amid each run of `proxy`")
    add("--details", action="store_true", help="show what each transaction cost and waited for")
    options = parser.parse_args()
    options.targets = options.targets.split(",")
    if unknown := set(options.targets).difference(*TARGETS.values()):
        parser.error(f"there is no target {unknown.pop()}")
    if options.seconds < UNCOUNTED_SECONDS + 2:
        parser.error(f"--seconds must be at least {UNCOUNTED_SECONDS + 2}")
    return options


def main() -> int:
    options = parse_options()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    baton = Path(os.environ.get("BATON", HERE / "../../target/release/baton")).resolve()
    folders = [HERE / it if it in APPLICATIONS else Path(it) for it in options.applications]
    results: dict[Path, dict[str, Result]] = {folder: {} for folder in folders}
    failed = set()
    for nodes, targets in TARGETS.items():
        if not (targets := [target for target in targets if target in options.targets]):
            continue
        with Servers() as servers:
            if nodes:
                threads = options.threads or max(2, min(12, round(CORES * 3 / 5 / nodes)))
                servers.start_baton(baton, nodes, threads)
            else:
                servers.start_postgres(options.clients)
            load(servers, folders)
            for folder in folders:
                try:
                    for target in targets:
                        result = results[folder][target] = measure(servers, target, folder, options)
                        if options.details and result.rises:
                            print(f"{folder.name} on {target}: {result.details()}", flush=True)
                    check(servers.ports[targets[0]][0], folder)
                except (Failure, subprocess.TimeoutExpired) as error:
                    print(f"{folder.name} on {target}: {error}", file=sys.stderr)
                    failed.add(folder)

    for folder, row in results.items():
        cells = [f"{target} {result.cell(row.get('postgres'))}" for target, result in row.items()]
        print(f"{folder.name:10}", *cells, "FAILED" if folder in failed else "correct", sep="  ")
    return 1 if failed else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Failure as failure:
        sys.exit(str(failure))
