#!/usr/bin/env python3
"""Runs the workload on a cluster, and records what every client sent and got back."""

import argparse
import asyncio
import itertools
import os
import random
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import TextIO

import schema
import workload
from history import READ_COMMITTED, Attempt, Ending, Lock, Migration, Question, Read, Refusal, line
from wire import LOST, Connection, Refused, Reply, Rows, Statement

EPOCH = time.time() - time.monotonic()
PATIENCE = 8.0
"""Seconds before a client gives up on a reply: longer than any wait that is promised."""
MIGRATING = 30.0
"""The same for DDL, which builds indexes and rewrites tables."""
SETTLING = 120.0
"""Seconds that the cluster has, after the load, to answer what is still open."""


def now() -> float:
    return round(EPOCH + time.monotonic(), 6)


def numbers(rows: Rows) -> list[list[int]]:
    return [[int(value) for value in row] for row in rows]


def note(attempt: Attempt, step: workload.Step, rows: list[list[int]], sent: float) -> None:
    """Adds a statement's result to the record."""
    role, (text, values) = step
    if lock := schema.LOCKS.get(text):
        attempt.locks.append(Lock(f"{lock[0]} {values}", lock[1], now()))
    match role:
        case "id":
            attempt.current_id = rows[0][0]
        case "ticket":
            attempt.tickets += (row[0] for row in rows)
        case "txid":
            attempt.txid = rows[0][0]
        case "pay":
            attempt.wrote += rows
        case "hold":
            attempt.held += rows
        case "errand":
            attempt.parent = rows[0][0] if rows else 0
        case "enter":
            attempt.serials += rows[0]
        case "read":
            attempt.reads.append(Read(sent, now(), rows, len(values) or 1))
        case "count":
            entries = rows[0].pop() if rows else None
            attempt.reads.append(Read(sent, now(), rows, 1, entries=entries))
        case "total":
            attempt.reads.append(Read(sent, now(), [], 0, total=rows[0][0]))


class Client:
    """One session at a time. It prefers its home node, so that a node that returns is used."""

    def __init__(self, nodes: list[str], home: str, out: TextIO, give_up: float) -> None:
        self.nodes, self.home, self.out, self.give_up = nodes, home, out, give_up
        self.node = home
        self.connection: Connection | None = None
        self.connected = 0.0
        self.may_be_promised = False
        """An ID that a failed attempt left unused goes to the next writer, which must note it."""

    async def connect(self) -> Connection:
        if self.connection and self.node != self.home and now() > self.connected + 2:
            self.connection.close()
        if self.connection and self.connection.open:
            return self.connection
        self.node = self.home
        while now() < self.give_up:
            try:
                self.connection = await Connection.to(self.node, os.environ["BATON_PASSWORD"], 1)
                self.connected = now()
                return self.connection
            except Refused as refusal:
                if refusal.args[0] != LOST:
                    self.out.write(line(Refusal(self.node, now(), *refusal.args)))
            self.node = random.choice(self.nodes)
            await asyncio.sleep(0.02)
        raise SystemExit(f"none of {self.nodes} serves")

    async def send(self, attempt: Attempt, statements: list[Statement]) -> Reply:
        assert self.connection
        sent = now()
        reply = await self.connection.run(statements, PATIENCE)
        attempt.ended = now()
        attempt.longest_wait = max(attempt.longest_wait, round(attempt.ended - sent, 3))
        attempt.error, attempt.message = reply.error, reply.message
        return reply

    async def send_and_cancel(self, attempt: Attempt, statements: list[Statement]) -> Reply:
        connection = self.connection
        assert connection
        sending = asyncio.create_task(self.send(attempt, statements))
        await asyncio.sleep(random.random() * 0.004)
        is_over = await connection.cancel(random.choice([self.node, *self.nodes]), 1)
        reply = await sending
        if not is_over:
            # The request may yet arrive, and would then rightly hit a later statement.
            connection.close()
        return reply

    async def transact(self, attempt: Attempt, habit: workload.Habit) -> None:
        program = habit(attempt)
        nameless = program.nameless and not self.may_be_promised
        if attempt.writes and not (program.stepwise or nameless):
            self.may_be_promised = True
            reply = await self.send(attempt, [("SELECT baton_next_xact_id()", ())])
            if reply.error:
                return
            attempt.promised_id = int(reply.rows[0][0][0])
        batches = [[step] for step in program.steps] if program.stepwise else [program.steps]
        send = self.send_and_cancel if attempt.cancelled else self.send
        for batch in batches:
            sent = now()
            if batch is batches[-1] and program.ending != "ROLLBACK":
                attempt.commit_sent = sent
            reply = await send(attempt, [workload.spell(step, attempt) for step in batch])
            for step, rows in zip(batch, reply.rows, strict=False):
                note(attempt, step, numbers(rows), sent)
            if reply.error:
                break
        if not attempt.commit_sent:
            return
        if reply.tags[-1:] == ["COMMIT"] or not (reply.error or program.ending):
            attempt.fate = "committed"
            self.may_be_promised &= not attempt.writes
        elif reply.error == LOST:
            attempt.fate = "unknown"

    async def ask(self, xid: int, final: bool) -> bool:
        connection = await self.connect()
        function = "baton_outcome" if final else "pg_xact_status"
        sent = now()
        reply = await connection.run([(f"SELECT {function}($1::xid8)", (xid,))], PATIENCE)
        answer = "" if reply.error else reply.rows[0][0][0]
        self.out.write(line(Question(xid, final, self.node, sent, now(), answer, reply.error)))
        return not reply.error

    async def settle(self, xid: int) -> None:
        while not await self.ask(xid, final=True) and now() < self.give_up:
            await asyncio.sleep(0.05)

    async def migrate(self, texts: list[str]) -> bool:
        """Runs the statements one by one, up to the first that fails."""
        connection = await self.connect()
        for text in texts:
            sent = now()
            reply = await connection.run([(text, ())], MIGRATING)
            self.out.write(
                line(Migration(text, self.node, sent, now(), reply.error, reply.message))
            )
            if reply.error:
                return False
        return True


class Load:
    """One process's clients."""

    def __init__(self, number: int, end: float) -> None:
        # Each client counts its tokens alone, or all would queue for one leaf of the unique index.
        self.first_tokens = itertools.count((number + 1) * 10**12, 10**8)
        self.number, self.end = number, end
        self.running: dict[int, Attempt] = {}
        self.ask_again: list[int] = []

    async def work(self, client: Client, habit: workload.Habit, rest: float = 0) -> None:
        tokens = itertools.count(next(self.first_tokens))
        while now() < self.end:
            connection = await client.connect()
            token = next(tokens)
            attempt = Attempt(token, client.node, connection.session, READ_COMMITTED, now())
            self.running[token] = attempt
            await client.transact(attempt, habit)
            del self.running[token]
            client.out.write(line(attempt))
            if attempt.error and connection.open:
                rollback = await connection.run([("ROLLBACK", ())], PATIENCE)
                if rollback.error:
                    connection.close()
            if attempt.xid and (not connection.open or random.random() < 0.01):
                self.ask_again.append(attempt.xid)
                if attempt.fate == "unknown":
                    await client.settle(attempt.xid)
            await asyncio.sleep(rest)

    async def migrate(self, clients: list[Client], migrations: list[list[str]]) -> None:
        """Changes the tables under the load, from one node after another."""
        for texts in itertools.cycle(migrations):
            while now() < self.end and not await random.choice(clients).migrate(texts):
                await asyncio.sleep(0.1)
            if now() > self.end:
                return
            await asyncio.sleep(3)

    async def meddle(self, client: Client) -> None:
        """Asks about transactions that are still running, to race their commits."""
        while now() < self.end:
            await asyncio.sleep(0.3)
            if running := [attempt.xid for attempt in self.running.values() if attempt.xid]:
                self.ask_again.append(xid := random.choice(running))
                await client.ask(xid, final=random.random() < 0.5)

    async def review(self, client: Client) -> None:
        while self.ask_again:
            await client.settle(self.ask_again.pop())

    async def run(self, nodes: list[str], count: int, mix: str, out: TextIO) -> None:
        def hire(count: int) -> list[Client]:
            """Each process starts at another node, so that every node gets every habit."""
            homes = itertools.islice(itertools.cycle(nodes), self.number, self.number + count)
            return [Client(nodes, home, out, self.end + SETTLING) for home in homes]

        workers = hire(count)
        jobs = [*map(self.work, workers, itertools.cycle(workload.MIXES[mix]))]
        jobs += map(self.meddle, hire(len(nodes)))
        jobs.append(self.work(hire(1)[0], workload.publish, rest=1))
        jobs.append(self.work(hire(1)[0], workload.draw, rest=0.01))
        if self.number == 0:
            jobs += (self.migrate(hire(len(nodes)), each) for each in schema.MIGRATIONS)
        await asyncio.gather(*jobs)
        await asyncio.gather(*map(self.review, workers))


def run_load(number: int, options: argparse.Namespace, end: float, epoch: float) -> None:
    global EPOCH
    EPOCH = epoch
    with (options.history / f"load-{number}.jsonl").open("w") as out:
        asyncio.run(Load(number, end).run(options.nodes, options.clients, options.mix, out))


async def query(node: str, texts: list[str], out: TextIO) -> list[Rows]:
    connection = await Client([node], node, out, now() + SETTLING).connect()
    reply = await connection.run([(text, ()) for text in texts], SETTLING)
    connection.close()
    if reply.error:
        raise SystemExit(f"{node}: {reply.error} {reply.message}")
    return reply.rows


def record_ending(node: str, index: str, path: Path) -> None:
    texts = [
        f"SELECT {schema.COLUMNS} FROM audit_accounts",
        "SELECT name, token FROM audit_claims",
        " UNION ALL ".join(
            f"SELECT serial, token, account, amount FROM {ledger} WHERE {index} >= 0"
            for ledger in schema.LEDGERS
        ),
        "SELECT slot, opener FROM audit_parents",
        "SELECT token, opener FROM audit_children",
        "SELECT room, token FROM audit_seats",
    ]
    with path.open("w") as out:
        tables = asyncio.run(query(node, texts, out))
        out.write(line(Ending(node, *map(numbers, tables))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="a new folder for the record")
    parser.add_argument("nodes", nargs="+", metavar="HOST:PORT", help="each node's SQL address")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--clients", type=int, default=25, help="for each process")
    parser.add_argument("--mix", choices=workload.MIXES, default="mixed")
    options = parser.parse_args()
    options.history.mkdir(parents=True)
    with (options.history / "start.jsonl").open("w") as out:
        asyncio.run(query(options.nodes[0], schema.TABLES, out))
    end = now() + options.seconds
    print(f"load from {now():.1f} to {end:.1f}", flush=True)
    indexes = itertools.cycle(["serial", "token", "account"])
    with ProcessPoolExecutor(options.processes) as pool:
        for load in [
            pool.submit(run_load, n, options, end, EPOCH) for n in range(options.processes)
        ]:
            load.result()
        paths = (options.history / f"ending-{n}.jsonl" for n in itertools.count())
        list(pool.map(record_ending, options.nodes, indexes, paths))
    print("recorded")


if __name__ == "__main__":
    main()
