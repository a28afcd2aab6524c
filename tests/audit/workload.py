"""The tables, and the random transactions that run on them.

Each write of an account raises its version and signs it, so a row that a client sees names the
transaction that made it, and the one before.
"""

import random
from dataclasses import dataclass
from typing import Literal

from history import READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE, Attempt
from wire import Statement

ACCOUNTS = 40_000
HOT = [*range(4), *range(1000, ACCOUNTS, 3500)]
"""Four hot rows share a leaf, and the others have one each."""
HEATS = [0.5, 0.0, 0.0, 0.0, 0.0, 0.0]
"""Clients take these in turn. If all wrote hot rows, the queues alone would take seconds."""
COLUMNS = "id, version, balance, writer, previous"

SCHEMA = [
    "CREATE TABLE audit_accounts (id int PRIMARY KEY, version bigint, balance bigint,"
    " writer bigint, previous bigint, padding text)",
    "INSERT INTO audit_accounts SELECT i, 0, 0, 0, 0, repeat('x', 200)"
    f" FROM generate_series(0, {ACCOUNTS - 1}) i",
    "CREATE TABLE audit_entries (serial bigserial PRIMARY KEY, token bigint, account int,"
    " amount bigint, UNIQUE (token, account))",
    "CREATE INDEX ON audit_entries (account)",
    "CREATE TABLE audit_claims (token bigint PRIMARY KEY, name bigint UNIQUE)",
    "CREATE SEQUENCE audit_tickets CACHE 1",
]
PAY = (
    "UPDATE audit_accounts SET version = version + 1, balance = balance + $3, previous = writer,"
    f" writer = $1 WHERE id = $2 RETURNING {COLUMNS}"
)
ENTER = "INSERT INTO audit_entries (token, account, amount) VALUES ($1, $2, $3) RETURNING serial"
CLAIM = "INSERT INTO audit_claims VALUES ($1, $2)"
READ_ONE = f"SELECT {COLUMNS} FROM audit_accounts WHERE id = $1"
READ_FOUR = f"SELECT {COLUMNS} FROM audit_accounts WHERE id IN ($1, $2, $3, $4)"
COUNT_ENTRIES = (
    f"SELECT {COLUMNS}, (SELECT count(*) FROM audit_entries WHERE account = $1)"
    " FROM audit_accounts WHERE id = $1"
)
TOTAL = "SELECT sum(balance) FROM audit_accounts"

Role = Literal["other", "id", "read", "count", "total", "pay", "enter", "ticket"]
Step = tuple[Role, Statement]


@dataclass
class Program:
    """A transaction's steps. Without an `ending` it is implicit, and commits at its Sync."""

    steps: list[Step]
    stepwise: bool = False
    ending: str = ""


def plain(text: str, role: Role = "other") -> Step:
    return role, (text, ())


def accounts(count: int, heat: float) -> list[int]:
    chosen: set[int] = set()
    while len(chosen) < count:
        chosen.add(random.choice(HOT) if random.random() < heat else random.randrange(ACCOUNTS))
    return sorted(chosen)


def reads() -> list[Step]:
    kind = random.random()
    if kind < 0.002:
        return [plain(TOTAL, "total")]
    if kind < 0.2:
        cold = random.randrange(ACCOUNTS)
        return [
            ("read", (READ_ONE, (cold,))) if cold in HOT else ("count", (COUNT_ENTRIES, (cold,)))
        ]
    if kind < 0.6:
        return [("read", (READ_FOUR, tuple(accounts(4, 0.8))))]
    return [("read", (READ_ONE, (account,))) for account in accounts(3, 0.7)]


def transfer(attempt: Attempt, heat: float) -> list[Step]:
    """Moves money among two to four accounts, after perhaps reading others."""
    chosen = accounts(random.randint(2, 4), heat)
    amounts = [random.randint(-99, 99) for _ in chosen[1:]]
    attempt.legs = [list(leg) for leg in zip(chosen, [-sum(amounts), *amounts], strict=True)]
    steps: list[Step] = []
    if random.random() < 0.4:
        steps += [("read", (READ_ONE, (account,))) for account in accounts(2, 0.3)]
    steps += [("pay", (PAY, (attempt.token, *leg))) for leg in attempt.legs]
    steps += [("enter", (ENTER, (attempt.token, *leg))) for leg in attempt.legs]
    if random.random() < 0.03:
        steps.insert(0, plain("SELECT nextval('audit_tickets')", "ticket"))
    return steps


def draw(attempt: Attempt, heat: float) -> Program:
    """Chooses what the attempt will do, and notes its intentions in it.

    `heat` is the chance that an account which it writes is hot.
    """
    kind = random.random()
    if kind < 0.1:
        attempt.claim = int(attempt.began * 100)
        return Program([("other", (CLAIM, (attempt.token, attempt.claim)))])
    steps = reads() if kind < 0.4 else transfer(attempt, heat)
    if random.random() < 0.3:
        return Program(steps)
    attempt.level = random.choice([READ_COMMITTED, REPEATABLE_READ, SERIALIZABLE])
    stepwise = random.random() < 0.3
    if attempt.legs and (stepwise or random.random() < 0.2):
        steps.insert(0, plain("SELECT pg_current_xact_id()", "id"))
    if attempt.legs and random.random() < 0.05:
        # Nobody may ever see this write, whose signature belongs to no attempt.
        undone: Step = ("other", (PAY, (-attempt.token, attempt.legs[0][0], 1)))
        steps += [plain("SAVEPOINT s"), undone, plain("ROLLBACK TO s")]
    ending = "ROLLBACK" if random.random() < 0.03 else "COMMIT"
    begin = plain(f"BEGIN ISOLATION LEVEL {attempt.level}")
    return Program([begin, *steps, plain(ending)], stepwise, ending)
