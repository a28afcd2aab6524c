"""The jobs of each client process."""

import asyncio
import pickle
import random
from argparse import Namespace
from ctypes import c_longlong

from .client import Address, Conn, Copy, Walsender
from .payers import Payers
from .watchers import Watchers


class Load(Payers, Watchers):
    async def run(self, role: str, done: c_longlong) -> None:
        o = self.o
        if role == "consumer":
            jobs = [self.consumer(done)]
        elif role == "watchers":
            jobs = [
                self.repeat(self.look, 0.01, "n"),
                self.repeat(self.look, 0.01, "p"),
                self.repeat(self.long_look, 0.5),
                self.repeat(self.position, 0.1),
                self.repeat(self.listing, 0.05),
                self.repeat(self.listen, 0, "n"),
                self.repeat(self.listen, 0, "p"),
                self.repeat(self.newcomer, 1, via=Walsender),
            ]
            jobs += [self.repeat(self.terminate, 0.5)] + [
                self.repeat(self.bulk, 1) for _ in range(bool(o.bulk))
            ]
            jobs += [self.repeat(self.migrate, o.ddl)] if o.ddl else []
            jobs += [self.repeat(self.follower, 0.05, via=Copy)] if o.follow else []
        else:
            jobs = [self.payer("p" if i < o.clients * o.proxied else "n") for i in range(o.clients)]
        await asyncio.gather(*jobs)
        await asyncio.gather(*self.running)


def process(
    o: Namespace,
    addresses: dict[str, Address],
    end: float,
    number: int,
    role: str,
    done: c_longlong,
    path: str,
) -> None:
    random.seed(o.seed * 100 + number)
    Conn.deadline = o.deadline
    load = Load(o, addresses, end, number)
    try:
        asyncio.run(load.run(role, done))
    finally:
        with open(path, "wb") as out:
            pickle.dump(load.log, out)
