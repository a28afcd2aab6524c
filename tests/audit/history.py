"""What clients sent and got back, and its form on disk: a folder of JSON lines.

Times are Unix seconds, from one machine's monotonic clock.
"""

import json
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

READ_COMMITTED = "READ COMMITTED"
REPEATABLE_READ = "REPEATABLE READ"
SERIALIZABLE = "SERIALIZABLE"

FIRST_CACHED = 10**12
"""Serials below this come from an ordered sequence, and the others from one with `CACHE 1000`."""

Fate = Literal["committed", "aborted", "unknown"]
Errand = Literal["", "open", "close", "adopt", "sit", "fail", "publish"]
"""What a transfer also does, and so commits or aborts with it. See `schema.ERRANDS`."""
Row = list[int]
"""An account as a client saw it: ID, version, balance, writer, previous writer."""
Violations = Iterator[tuple[str, str]]
"""Each is a kind, as the README lists them, and its evidence."""


@dataclass
class Read:
    """One statement's accounts. It may also count an account's entries, or sum all balances."""

    sent: float
    received: float
    rows: list[Row]
    wanted: int
    entries: int | None = None
    total: int | None = None


@dataclass
class Lock:
    """A lock on a row, a table or an advisory key, and when the client heard that it had it."""

    name: str
    exclusive: bool
    granted: float


@dataclass
class Attempt:
    """One try at a transaction. It signs all that it writes with `token`."""

    token: int
    node: str
    session: int
    level: str
    began: float
    ended: float = 0.0
    commit_sent: float = 0.0
    longest_wait: float = 0.0
    fate: Fate = "aborted"
    error: str = ""
    message: str = ""
    legs: list[list[int]] = field(default_factory=list)
    """The accounts that it meant to change, each with an amount."""
    claim: int | None = None
    """The contested unique name that it meant to insert."""
    promised_id: int | None = None
    current_id: int | None = None
    reads: list[Read] = field(default_factory=list)
    wrote: list[Row] = field(default_factory=list)
    serials: list[int] = field(default_factory=list)
    tickets: list[int] = field(default_factory=list)
    txid: int | None = None
    """What `txid_current()` said."""
    cancelled: bool = False
    """Its client sent a cancel request while it ran."""
    held: list[Row] = field(default_factory=list)
    """The accounts that it read `FOR SHARE` or `FOR UPDATE`."""
    locks: list[Lock] = field(default_factory=list)
    errand: Errand = ""
    place: int = 0
    """The errand's slot or room."""
    parent: int | None = None
    """The opener of the parent that the errand acted on: 0 for none, and None if no reply came."""

    @property
    def xid(self) -> int | None:
        return self.current_id or self.promised_id

    @property
    def writes(self) -> bool:
        return bool(self.legs) or self.claim is not None


@dataclass
class Question:
    """A call of `baton_outcome` (which is `final`) or `pg_xact_status`."""

    xid: int
    final: bool
    node: str
    sent: float
    received: float
    answer: str
    error: str = ""


@dataclass
class Migration:
    """A DDL statement on the tables that the load is using."""

    text: str
    node: str
    sent: float
    received: float
    error: str = ""
    message: str = ""


@dataclass
class Refusal:
    """A log-in that the node answered with an error."""

    node: str
    at: float
    error: str
    message: str


@dataclass
class Ending:
    """The tables after the load, as one node showed them."""

    node: str
    accounts: list[Row]
    claims: list[list[int]]
    """Name and token."""
    entries: list[list[int]]
    """Serial, token, account and amount. Each node lists them through another of the indexes."""
    parents: list[list[int]]
    """Slot and opener."""
    children: list[list[int]]
    """Token and opener."""
    seats: list[list[int]]
    """Room and token."""


@dataclass
class Fault:
    """A fault, as whoever injected it describes it. See the README."""

    kind: Literal["down", "minority", "outage"]
    start: float
    end: float
    nodes: list[str] = field(default_factory=list)


@dataclass
class History:
    attempts: list[Attempt] = field(default_factory=list)
    questions: list[Question] = field(default_factory=list)
    refusals: list[Refusal] = field(default_factory=list)
    endings: list[Ending] = field(default_factory=list)
    migrations: list[Migration] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)


def repeated(values: Iterable[int]) -> list[int]:
    return [value for value, count in Counter(values).items() if count > 1]


def line(record: Attempt | Question | Migration | Refusal | Ending) -> str:
    return json.dumps([type(record).__name__, record], default=vars, separators=(",", ":")) + "\n"


def load(folder: Path) -> History:
    history = History()
    kinds: dict[str, tuple[Any, list[Any]]] = {
        "Attempt": (Attempt, history.attempts),
        "Question": (Question, history.questions),
        "Migration": (Migration, history.migrations),
        "Refusal": (Refusal, history.refusals),
        "Ending": (Ending, history.endings),
    }
    for path in sorted(folder.glob("*.jsonl")):
        with path.open() as lines:
            for kind, fields in map(json.loads, lines):
                if "reads" in fields:
                    fields["reads"] = [Read(**read) for read in fields["reads"]]
                    fields["locks"] = [Lock(**lock) for lock in fields["locks"]]
                make, records = kinds[kind]
                records.append(make(**fields))
    return history
