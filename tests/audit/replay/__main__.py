"""Starts a cluster, records its clients through faults, and judges the record."""

import argparse
import asyncio
import multiprocessing
import os
import pickle
import random
import shutil
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from ctypes import c_longlong
from pathlib import Path
from typing import Any

from . import faults, judge, load, model, plant, schema
from .client import PASSWORD, Address, Conn, Lost, Refused, Rows
from .clients import lsn, now, numbers
from .cluster import BATON, Cluster
from .faults import Faults
from .model import EVERYTHING, Record

DEFAULTS: dict[str, Any] = dict(
    seed=1,
    seconds=40,
    nodes=3,
    stores=3,
    proxies=2,
    blocks=0,
    copies=1,
    threads=2,
    cache="128MiB",
    store_cache="64MiB",
    silence=250,
    memory=0,
    spread=0,
    skew=0.0,
    faults=faults.KINDS,
    strands=1,
    gap=1.5,
    processes=2,
    clients=16,
    proxied=0.6,
    think=2.0,
    tenants=1,
    rows=200,
    hot=6,
    heat=0.8,
    pad=400,
    start=model.START,
    tables="0123",
    publish="0123",
    templates=80,
    spice=1.0,
    again=0.3,
    archive=0,
    serial=0,
    bursts=0.1,
    bulk=0,
    deadline=25,
    stretch=1.0,
    seeks=0.15,
    rare=1.0,
    mix="",
    stepwise=0.2,
    calls=0.25,
    literal=0.2,
    strict=0.1,
    ids=0.5,
    meddle=0.002,
    impatient=0.1,
    dawdle=0.02,
    deadlock_ms=30,
    ddl=0.0,
    outbox=1,
    follow=0,
    plant=0,
    keep=0,
    judge="",
)


def ask(address: Address, *texts: str) -> list[Rows]:
    async def run() -> list[Rows]:
        for _ in range(100):
            try:
                c = await Conn.open(address)
                break
            except (Lost, Refused, TimeoutError):
                await asyncio.sleep(0.1)
        c.deadline = 60
        rows = [await c.must(text) for text in texts]
        c.close()
        return rows

    return asyncio.run(run())


def idle() -> tuple[int, int]:
    """The idle and the whole time of this process's cores."""
    lines = [
        line.split()
        for line in Path("/proc/stat").read_text().splitlines()
        if line[3].isdigit()
        and line[:3] == "cpu"
        and int(line.split()[0][3:]) in os.sched_getaffinity(0)
    ]
    return sum(int(line[4]) + int(line[5]) for line in lines), sum(
        int(n) for line in lines for n in line[1:9]
    )


def record(c: Cluster, o: Namespace) -> list[Record]:
    for h in c.disks + c.nodes + c.proxies:
        c.start(h)
    assert c.whole(), "the cluster did not form"
    c.env.pop("BATON_CREATE")
    ask(
        c.sql["n1"],
        *schema.schema(o),
        "SELECT pg_create_logical_replication_slot('main', 'pgoutput')",
    )
    history: list[Record] = [dict(what="options", **vars(o))]
    follow_log = Path(c.folder, "follow.log")
    if o.follow:
        ask(c.sql["n1"], "CREATE DATABASE copy")
        url = f"postgresql://baton:{PASSWORD}@{c.ip['p1']}:5432/"
        follow = [BATON, "follow", "--from", url + "baton", "--to", url + "copy"]
        with follow_log.open("w") as log:
            follower = subprocess.Popen(follow, stdout=log, stderr=subprocess.STDOUT)
        while "following" not in follow_log.read_text():
            assert follower.poll() is None, follow_log.read_text()
            time.sleep(0.1)
    end, done = now() + o.seconds, multiprocessing.RawValue(c_longlong, 0)
    roles = ["consumer", "watchers"] + ["payers"] * o.processes
    clients = [
        multiprocessing.Process(
            target=load.process,
            args=(o, c.sql, end, i + 1, role, done, f"{c.folder}/log{i}"),
            daemon=True,
        )
        for i, role in enumerate(roles)
    ]
    for p in clients:
        p.start()
    storm = Faults(
        c,
        o,
        lambda: ask(c.sql["n1"], "SELECT pg_current_wal_lsn()", "SELECT baton_resume_slot('main')"),
    )
    if o.archive:
        with open(f"{c.folder}/archive.log", "w") as log:
            archive = subprocess.Popen(
                [BATON, "archive", "--storage", c.storage, "--to", f"{c.folder}/archive"],
                env=c.env,
                stdout=subprocess.DEVNULL,
                stderr=log,
            )
    before = idle()
    storm.run(end)
    time.sleep(max(0, end - now()))
    print(f"the cores were {100 * (idle()[0] - before[0]) // (idle()[1] - before[1])}% idle")
    storm.watch()

    def problem(kind: str, text: str) -> None:
        history.append(dict(what="problem", kind=kind, text=text))

    if not c.whole():
        problem("not-whole", c.operate("status").stdout)
    clients[2].join(6)
    if clients[2].is_alive():
        print(
            *ask(
                c.sql["n1"],
                "TABLE baton_lock_waits",
                (
                    "SELECT pid, node_id, state, wait_event, xact_start, left(query, 99) FROM "
                    "pg_stat_activity WHERE state <> 'idle'"
                ),
            ),
            sep="\n",
        )
    for p in clients[1:]:
        p.join()
    done.value = lsn(ask(c.sql["n1"], "SELECT pg_current_wal_lsn()")[0][0][0])
    clients[0].join()
    for h in c.nodes:
        rows, tokens, kids = ask(
            c.sql[h],
            EVERYTHING,
            "SELECT token FROM ledger",
            "SELECT t, id, sum(x) FROM kid GROUP BY 1, 2",
        )
        history.append(
            dict(
                what="final",
                host=h,
                rows=numbers(rows),
                tokens={int(row[0]) for row in tokens},
                kids=numbers(kids),
            )
        )
    if o.follow:
        compared = subprocess.run(
            follow + ["--compare"], capture_output=True, text=True, timeout=120
        )
        if compared.returncode or follower.poll() is not None:
            problem("follower", compared.stdout + compared.stderr + follow_log.read_text()[-600:])
        follower.kill()
    checks = [c.operate("check")]
    if checks[0].returncode and any(f["kind"] == "rot" for f in storm.log):
        checks.append(c.operate("check"))
    if checks[-1].returncode:
        problem("baton-check", checks[-1].stdout + checks[-1].stderr)
    for each in c.exits:
        problem("exit", str(each))
    if o.archive:
        archive.kill()
    c.kill(*list(c.running))
    for instant in [end - random.uniform(1, o.seconds - 3) for _ in range(o.archive)]:
        place, when = (
            f"{c.folder}/point",
            time.strftime("%F %T+00", time.gmtime(wall := int(time.time() - now() + instant))),
        )
        shutil.rmtree(place, ignore_errors=True)
        if (
            subprocess.run(
                [BATON, "restore", "--from", f"{c.folder}/archive", "--time", when, "--dir", place],
                capture_output=True,
            ).returncode
            == 0
        ):
            env, instant = (
                {k: v for k, v in c.env.items() if k != "BATON_CREATE"},
                wall - time.time() + now(),
            )
            process = subprocess.Popen(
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
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            history.append(
                dict(
                    what="whole",
                    source="archive",
                    rows=numbers(ask(("127.0.0.1", 21000), EVERYTHING)[0]),
                    sent=instant - 1,
                    got=instant,
                    host=when,
                )
            )
            process.terminate()
            process.wait()
    for place, sent, got in storm.backups[:2]:
        process, address = c.restored(place)
        rows, slots = ask(address, EVERYTHING, "SELECT wal_status FROM pg_replication_slots")
        history.append(
            dict(what="whole", source="backup", rows=numbers(rows), sent=sent, got=got, host="")
        )
        if any(slot != ["lost"] for slot in slots):
            problem("restored-slot", str(slots))
        process.terminate()
        process.wait()
    for i, p in enumerate(clients):
        if p.exitcode:
            problem("harness", f"{roles[i]} exited with {p.exitcode}")
        history += pickle.loads(Path(c.folder, f"log{i}").read_bytes())
        os.remove(f"{c.folder}/log{i}")
    names = [
        "errands_total",
        "posts_total",
        "additions_total",
        "proxy_moves_total",
        "proxy_losses_total",
        "proxy_resets_total",
        "standby_blocks",
    ]
    print(
        "at least:",
        {name: int(sum(v for (_, n), v in storm.seen.items() if n == name)) for name in names},
    )
    return history + storm.log


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, value in DEFAULTS.items():
        parser.add_argument(
            "--" + name.replace("_", "-"), type=type(value), default=value, help=f"{value}"
        )
    o = parser.parse_args()
    random.seed(o.seed)
    if o.judge:
        history = pickle.loads(Path(o.judge).read_bytes())
    elif not BATON:
        parser.error("set BATON to the program")
    else:
        folder = tempfile.mkdtemp(prefix=f"replay-{o.seed}-")
        c = Cluster(folder, o)
        try:
            history = record(c, o)
        finally:
            c.close()
    bad = judge.report(history)
    if not o.judge and (bad or o.keep):
        Path(folder, "history").write_bytes(pickle.dumps(history))
        print("kept", folder)
    elif not o.judge:
        shutil.rmtree(folder)
    sys.exit(bool(bad or o.plant and plant.missed(history)))


if __name__ == "__main__":
    main()
