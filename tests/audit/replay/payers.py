"""The clients that run transactions, in every form, and look up their outcomes."""

import asyncio
import itertools
import random
from typing import Any

from wire import frame

from . import model
from .client import Conn, Lost, Payer, Refused, Step
from .clients import Clients, now, numbers
from .model import Record


def chance(p: float) -> bool:
    return random.random() < p


def step(op: Record) -> Step:
    names = model.fields(op["kind"])
    return (
        model.text(op["kind"], op["table"]).format(
            **{
                n: f"${i + 1}::{model.TYPES[n]}"
                if n == "k" and op["kind"] in ("back", "look", "advisory") or n == "token"
                else f"${i + 1}"
                for i, n in enumerate(names)
            }
        ),
        *[op[n] for n in names],
    )


def inline(sql: str, *values: Any) -> str:
    for i in range(len(values), 0, -1):
        sql = sql.replace(
            f"${i}", f"({values[i - 1]})" if values[i - 1] < 0 else str(values[i - 1])
        )
    return sql


class Payers(Clients):
    def choose(self, token: int, home: int) -> tuple[int, list[Record]]:
        o, number = self.o, random.randrange(len(self.templates))
        while random.random() > o.rare and any(
            kind.split("-")[0] in ("away", "reborn", "update") or kind == "back"
            for kind, *_ in self.templates[number]
        ):
            number = random.randrange(len(self.templates))
        shape = self.templates[number]
        t = home if random.random() < 0.97 else random.randint(1, o.tenants)
        keys = sorted(
            random.sample(
                range(
                    1,
                    (
                        o.hot
                        if random.random() < o.heat or any(op[0] == "paint" for op in shape)
                        else o.rows
                    )
                    + 1,
                ),
                3,
            )
        )
        if o.hot <= 4:
            keys = keys[random.randint(0, 2 - max(slot for *_, slot in shape)) :] + [0, 0]
        ops = []
        for kind, table, slot in shape:
            a = -random.randint(1, 60) if kind == "debit" else random.randint(-40, 60)
            ops.append(
                dict(
                    kind=kind,
                    table=table,
                    token=token,
                    t=t,
                    k=o.hot if kind == "look" else keys[slot],
                    a=a,
                    b=-a + random.choice([0, 0, 50]),
                    x=random.randrange(1, model.P),
                )
            )
        return number, ops

    async def transact(self, c: Conn, tx: Record) -> None:
        try:
            await self.attempt(c, tx)
        except Lost as error:
            tx["lost"] = error.reply.how or "closed"
            raise
        finally:
            tx["ended"] = now()
            for op in tx["ops"]:
                if op["kind"] == "open":  # It is a read, whose rows come later.
                    fetch = next(each for each in tx["ops"] if each["kind"] == "fetch")
                    op.pop("count", None)
                    op.update(
                        {name: fetch[name] for name in ("rows", "count") if name in fetch},
                        kind="read",
                        cursor=True,
                    )

    async def attempt(self, c: Conn, tx: Record) -> None:
        """Each operation gains the times of its request and reply, and its result."""
        ops, form, number = tx["ops"], tx["form"], tx["number"]
        if form == "call":
            values = [op[n] for op in ops for n in model.fields(op["kind"])]
            steps: list[tuple[Any, Step]] = [
                (
                    "call",
                    (
                        f"SELECT f{number}({', '.join(f'${i + 1}' for i in range(len(values)))})",
                        *values,
                    ),
                )
            ]
        else:
            steps = [(op, step(op)) for op in ops]
        if tx["block"]:
            steps = [
                (None, (f"BEGIN ISOLATION LEVEL {tx['level']}",)),
                *[("xid", (model.OTHER["xid"],))] * (tx["asks"] and tx["stepwise"]),
                *steps,
                (None, (tx["ending"],)),
            ]
        if tx["asks"] and not tx["stepwise"]:
            reply = await c.simple("SELECT baton_next_xact_id()")
            if reply.error:
                tx.update(fate="aborted", error=reply.error, text=reply.text)
                return
            tx["xid"] = reply.rows[0][0][0]
        if tx["burst"] and any(s[0] not in c.names for _, s in steps):
            tx["literal"] = tx["literal"] or "unnamed"
        if not tx["literal"] and (failed := await c.prepare(s[0] for _, s in steps)):
            tx.update(fate="aborted", error=failed.error, text=failed.text)
            return
        for batch in [[s] for s in steps] if tx["stepwise"] else [steps]:
            sent, lost = now(), None
            if batch[-1] is steps[-1] and tx["ending"] == "COMMIT":
                tx["commit"], tx["fate"] = sent, "unknown"
            try:
                if tx["literal"] == "string":
                    reply = await c.simple("; ".join(inline(*s) for _, s in batch))
                else:
                    reply = await c.pipeline([s for _, s in batch], unnamed=bool(tx["literal"]))
            except Lost as error:
                reply, lost = error.reply, error
            got = now()
            tx["waits"].append((sent, got))
            for op in (
                ops
                if batch[-1][0] == "call" or len(batch) > 1
                else [op for op, _ in batch if isinstance(op, dict)]
            ):
                op.update(sent=sent, got=got)
            for (op, _), rows, tag in zip(batch, reply.rows, reply.tags, strict=False):
                if op == "xid":
                    tx["xid"] = rows[0][0]
                elif op == "call":
                    for each, part in zip(ops, rows[0][0].split("|"), strict=False):
                        found = numbers(row.split(",") for row in part.split(";") if row)
                        if each["kind"] in model.RETURNS | model.SCANS:
                            each.update(rows=found, count=len(found))
                        else:
                            each.update(count=int(part or 0))
                elif op:
                    op["count"] = int(tag.split()[-1]) if tag[-1].isdigit() else 0
                    if op["kind"] in model.RETURNS | model.SCANS:
                        op["rows"] = numbers(rows)
            if reply.error:
                tx.update(fate="aborted", error=reply.error, text=reply.text)
            if lost:
                raise lost
            if reply.error:
                if reply.status != "I" and (await c.simple("ROLLBACK")).error:
                    raise Lost()
                return
            if len(reply.tags) != len(batch):
                tx["odd"] = f"{reply.tags} for {len(batch)} statements"
            if tx["stepwise"] and random.random() < self.o.dawdle:
                await asyncio.sleep(random.random() * 0.02)
        if tx["block"] and reply.tags[-1] != tx["ending"]:
            tx["odd"] = f"{tx['ending']} was answered {reply.tags[-1]}"
        tx["fate"] = "committed" if tx["ending"] == "COMMIT" else "aborted"

    async def ask(self, tx: Record) -> None:
        while now() < self.end + 60:
            c = await self.connect()
            try:
                sent, reply = (
                    now(),
                    await c.simple(
                        f"SELECT pg_xact_status('{tx['xid']}'), baton_outcome('{tx['xid']}')"
                    ),
                )
                self.note(
                    "outcome",
                    token=tx["token"],
                    answer=reply.rows and reply.rows[0][0],
                    error=reply.error,
                    sent=sent,
                    got=now(),
                )
                if not reply.error:
                    return
            except Lost:
                pass
            finally:
                c.close()

    def make(
        self,
        c: Conn,
        token: int,
        home: int,
        is_burst: bool,
        stepwise: bool,
        asks: bool,
        impatient: bool,
    ) -> Record:
        o = self.o
        number, ops = self.choose(token, home if stepwise else random.randint(1, o.tenants))
        saves = any(op["kind"] in ("save", "open") for op in ops)
        form = "call" if chance(o.calls) or is_burst and saves else "plain"
        level = (
            random.choice(["REPEATABLE READ", "SERIALIZABLE"])
            if chance(o.strict) and not is_burst
            else "READ COMMITTED"
        )
        block = not is_burst and (
            stepwise or level[2] != "A" or chance(0.2) or form == "plain" and saves
        )
        return self.note(
            "tx",
            token=token,
            session=c.session,
            host=c.host,
            ops=ops,
            form=form,
            level=level,
            block=block,
            stepwise=stepwise,
            asks=asks,
            number=number,
            burst=is_burst,
            literal=random.choice(["string", "string", "unnamed"]) if chance(o.literal) else "",
            ending="ROLLBACK" if block and chance(0.03) else "COMMIT",
            began=now(),
            fate="aborted",
            error=None,
            waits=[],
            impatient=impatient,
        )

    async def payer(self, kind: str) -> None:
        o = self.o
        stepwise, impatient, asks = (
            chance(o.stepwise),
            chance(o.impatient),
            kind == "n" and chance(o.ids),
        )
        home = random.randint(1, o.tenants)
        while now() < self.end:
            c = await self.connect(kind, Payer)
            session = self.note(
                "session",
                session=c.session,
                host=c.host,
                pid=c.pid,
                born=c.born,
                impatient=impatient,
            )
            txs: list[Record] = []
            try:
                await c.must(
                    f"SET app.me = '{c.session}'"
                    + (
                        "; SET application_name = 'impatient'; SET "
                        f"{random.choice(['lock_timeout', 'statement_timeout'])} = "
                        f"{random.choice([20, 250, 600])}"
                    )
                    * impatient
                )
                tokens = itertools.count(c.session * 10**6)
                while now() < self.end and not chance(0.001):
                    is_burst = not (stepwise or asks) and chance(o.bursts)
                    txs = [
                        self.make(c, next(tokens), home, is_burst, stepwise, asks, impatient)
                        for _ in range(random.randint(2, 4) if is_burst else 1)
                    ]
                    cancel = (
                        asyncio.create_task(c.cancel(random.random() * 0.01))
                        if impatient and chance(0.05)
                        else None
                    )
                    if impatient and chance(0.005):
                        session["left"] = True
                        asyncio.get_running_loop().call_later(random.random() * 0.01, c.close)
                    if asks and chance(o.meddle):
                        self.running.add(asyncio.create_task(self.meddle(txs[0])))
                    for result in await asyncio.gather(
                        *[self.transact(c, tx) for tx in txs], return_exceptions=True
                    ):
                        if result:
                            raise result
                    if cancel:
                        await cancel
                    if "xid" in txs[0] and chance(0.003):
                        await self.ask(txs[0])
                    if txs[0]["error"] == "0A000":
                        break
                    txs = []
                    await asyncio.sleep(random.random() * o.think / 500)
                c.writer.write(frame(b"X", b""))
                await asyncio.sleep(0.01)
            except (Lost, Refused):
                for tx in txs:
                    if "xid" in tx:
                        await self.ask(tx)
            c.close()

    async def meddle(self, tx: Record) -> None:
        await asyncio.sleep(random.random() * 0.01)
        if "xid" in tx:
            tx["meddled"] = True
            await self.ask(tx)
