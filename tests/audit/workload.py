"""The random transactions that clients run. All take their locks in one order."""

import random
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from typing import Literal

import schema
from history import READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE, Attempt, Errand
from schema import ACCOUNTS, PAY, READ_ONE
from wire import Statement

HOT = [*range(4), *range(1000, ACCOUNTS, 3500)]
"""Four hot rows share a leaf, and the others have one each."""
HOTTEST = HOT[2:6]
SLOTS = 8

Role = Literal[
    "other",
    "id",
    "txid",
    "read",
    "count",
    "total",
    "pay",
    "enter",
    "ticket",
    "hold",
    "errand",
    "publish",
]
Step = tuple[Role, Statement]


@dataclass
class Program:
    """A transaction's steps. Without an `ending` it is implicit, and commits at its Sync."""

    steps: list[Step]
    stepwise: bool = False
    ending: str = ""
    nameless: bool = False
    """It doesn't ask for the next ID first, as most applications don't."""


Habit = Callable[[Attempt], Program]
"""Chooses what an attempt will do, and notes its intentions in it."""


def plain(text: str, role: Role = "other") -> Step:
    return role, (text, ())


def spell(step: Step, attempt: Attempt) -> Statement:
    """DDL takes no parameters, so the row to publish goes into its text."""
    role, (text, values) = step
    return text.format(*attempt.wrote[0]) if role == "publish" else text, values


def block(attempt: Attempt, steps: list[Step], stepwise: bool) -> Program:
    ending = "ROLLBACK" if random.random() < 0.03 else "COMMIT"
    if attempt.legs and (stepwise or random.random() < 0.2):
        steps.insert(0, plain("SELECT pg_current_xact_id()", "id"))
    begin = plain(f"BEGIN ISOLATION LEVEL {attempt.level}")
    return Program([begin, *steps, plain(ending)], stepwise, ending)


def accounts(count: int, heat: float) -> list[int]:
    """`heat` is the chance that an account is hot."""
    chosen: set[int] = set()
    while len(chosen) < count:
        chosen.add(random.choice(HOT) if random.random() < heat else random.randrange(ACCOUNTS))
    return sorted(chosen)


def reads() -> list[Step]:
    kind = random.random()
    if kind < 0.002:
        return [plain(schema.TOTAL, "total")]
    if kind < 0.2:
        cold = random.randrange(ACCOUNTS)
        if cold not in HOT:
            return [("count", (schema.COUNT_ENTRIES, (cold,)))]
    if kind < 0.6:
        return [("read", (schema.READ_FOUR, tuple(accounts(4, 0.8))))]
    return [("read", (READ_ONE, (account,))) for account in accounts(3, 0.7)]


def transfer(attempt: Attempt, chosen: list[int], locking: float) -> list[Step]:
    """Moves money among the accounts. `locking` is the chance that it only locks one of them."""
    held = random.choice(chosen) if random.random() < locking else None
    paid = [account for account in chosen if account != held]
    amounts = [random.randint(-99, 99) for _ in paid[1:]]
    legs = dict(zip(paid, [-sum(amounts), *amounts], strict=True))
    attempt.legs = [list(leg) for leg in legs.items()]
    steps: list[Step] = []
    for account in chosen:
        if account == held:
            lock = random.choice([schema.FOR_SHARE, schema.FOR_SHARE, schema.FOR_UPDATE])
            steps.append(("hold", (lock, (account,))))
            continue
        if random.random() < locking / 4:
            steps.append(("hold", (schema.FOR_UPDATE, (account,))))
        steps.append(("pay", (PAY, (attempt.token, account, legs[account]))))
    enter = schema.ENTER.format(random.choice(schema.LEDGERS))
    return steps + [("enter", (enter, (attempt.token, *leg))) for leg in attempt.legs]


def errand(attempt: Attempt) -> Step:
    kinds: list[Errand] = ["open", "close", "adopt", "adopt", "fail"]
    attempt.errand, attempt.place = random.choice(kinds), random.randrange(SLOTS)
    if attempt.level == SERIALIZABLE and random.random() < 0.7:
        attempt.errand, attempt.place = "sit", int(attempt.began * 10)
    return "errand", (schema.ERRANDS[attempt.errand], (attempt.token, attempt.place))


def anything(heat: float, attempt: Attempt) -> Program:
    kind = random.random()
    if kind < 0.1:
        attempt.claim = int(attempt.began * 100)
        return Program([("other", (schema.CLAIM, (attempt.token, attempt.claim)))])
    if kind < 0.13:
        return Program([plain(schema.READ_PUBLISHED, "read")])
    implicit, stepwise = random.random() < 0.3, random.random() < 0.3
    if not implicit:
        attempt.level = random.choice([READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE])
    if kind < 0.4:
        return Program(reads()) if implicit else block(attempt, reads(), stepwise)
    steps: list[Step] = []
    if random.random() < 0.03:
        steps.append(plain("SELECT nextval('audit_tickets')", "ticket"))
    if random.random() < 0.2:
        steps.append(plain("SELECT txid_current()", "txid"))
    if stepwise and not implicit and not heat and random.random() < 0.1:
        steps.append(plain(random.choice([*schema.WIDE_LOCKS])))
    if random.random() < 0.4:
        steps += [("read", (READ_ONE, (account,))) for account in accounts(2, 0.3)]
    steps += transfer(attempt, accounts(random.randint(2, 4), heat), locking=0.3)
    if random.random() < 0.2:
        steps.append(errand(attempt))
    if implicit:
        return Program(steps)
    if random.random() < 0.05:
        # Nobody may ever see this write, whose signature belongs to no attempt.
        undone: Step = ("other", (PAY, (-attempt.token, attempt.legs[0][0], 1)))
        steps += [plain("SAVEPOINT s"), undone, plain("ROLLBACK TO s")]
    return block(attempt, steps, stepwise)


def rush(attempt: Attempt) -> Program:
    """One pipeline on two accounts, of which one or both are among the very hottest."""
    hot, other = random.sample(HOTTEST, 2)
    if random.random() < 0.6:
        other = random.randrange(max(HOTTEST) + 1, ACCOUNTS)
    steps = transfer(attempt, sorted([hot, other]), locking=0.15)
    if random.random() < 0.03:
        steps.append(errand(attempt))
    program = Program(steps) if random.random() < 0.5 else block(attempt, steps, stepwise=False)
    attempt.cancelled = random.random() < 0.03
    return replace(program, nameless=random.random() < 0.5)


def draw(_: Attempt) -> Program:
    """A statement that draws many values has the sequence lent to its node."""
    return Program([("ticket", (schema.DRAW, (random.choice([1, 1, 1, 20]),)))])


def publish(attempt: Attempt) -> Program:
    attempt.errand = "publish"
    steps = transfer(attempt, [schema.PUBLISHED], locking=0)
    return block(attempt, [*steps, plain(schema.PUBLISH, "publish")], stepwise=True)


MIXES: dict[str, list[Habit]] = {
    "mixed": [partial(anything, 0.5), rush, rush, *[partial(anything, 0.0)] * 4],
    "pipelines": [*[rush] * 6, partial(anything, 0.0)],
}
"""Clients take a mix's habits in turn. Few hold hot rows across round trips, since the queues
behind those would take seconds with no fault at all."""
