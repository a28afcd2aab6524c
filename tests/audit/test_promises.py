"""A sound history passes, and each check notices a history that was doctored to break it."""

from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from history import (
    FIRST_CACHED,
    READ_COMMITTED,
    REPEATABLE_READ,
    SERIALIZABLE,
    Attempt,
    Ending,
    Fault,
    History,
    Lock,
    Migration,
    Question,
    Read,
    Refusal,
    Row,
    line,
    load,
)
from promises import Audit

OLD = [[account, 0, 0, 0, 0] for account in range(4)]
NEW = [[0, 1, -5, 1, 0], [1, 1, 5, 1, 0], [2, 1, -7, 2, 0], [3, 1, 7, 2, 0]]
OTHERS = [[token, 1, 0, token, 0] for token in range(8, 15)]
ERRANDS: list[dict[str, Any]] = [
    {"errand": "open", "parent": 8, "held": [OLD[0]], "locks": [Lock("x", False, 0.01)]},
    {"errand": "adopt", "parent": 8},
    {"errand": "close", "parent": 8},
    {"errand": "open", "parent": 11},
    {"errand": "adopt", "parent": 11},
    {"errand": "sit", "place": 5, "parent": 13},
    {"errand": "publish"},
]
"""Tokens 8 to 14. Each runs alone, before the others, and pays nothing to an account of its own."""


def attempt(token: int, began: float, ended: float, **fields: Any) -> Attempt:
    plain = Attempt(token, "a", token, READ_COMMITTED, began, ended, began, 0, "committed")
    return replace(plain, **fields)


def transfer(token: int, rows: list[Row]) -> Attempt:
    legs, serials = [[row[0], row[2]] for row in rows], [row[0] for row in rows]
    return attempt(token, 2, 3, legs=legs, wrote=rows, serials=serials, promised_id=100 + token)


def errand(token: int, fields: dict[str, Any]) -> Attempt:
    began = (token - 8) / 10
    run = attempt(token, began, began + 0.09, legs=[[token, 0]], wrote=[[token, 1, 0, token, 0]])
    return replace(run, commit_sent=began + 0.05, **fields)


def read(at: float, *rows: Row) -> Read:
    return Read(at, at + 0.1, list(rows), len(rows))


def sound() -> History:
    """Two transfers run at once, with readers before, between and after them, and two claims."""
    attempts = [
        replace(transfer(1, NEW[:2]), tickets=[1], txid=1),
        replace(transfer(2, NEW[2:]), fate="unknown", error="lost"),
        attempt(3, 1, 1.1, reads=[read(1, *OLD)]),
        attempt(4, 2.4, 2.8, reads=[read(2.4, OLD[0]), read(2.6, NEW[1])]),
        attempt(5, 4, 4.1, reads=[replace(read(4, NEW[0]), entries=1)], tickets=[2], txid=2),
        attempt(6, 4, 4.2, claim=9, promised_id=106),
        attempt(7, 4, 4.3, claim=9, promised_id=107, fate="aborted", error="23505", node="b"),
    ]
    attempts += [errand(token, fields) for token, fields in enumerate(ERRANDS, 8)]
    attempts.append(attempt(15, 1, 1.1, fate="aborted", error="57014", cancelled=True))
    questions = [
        Question(102, False, "b", 2.1, 2.2, "in progress"),
        Question(102, True, "b", 3.1, 3.2, "committed"),
        Question(107, True, "b", 5.0, 5.1, "aborted"),
    ]
    entries = [[row[0], row[3], row[0], row[2]] for row in NEW + OTHERS]
    entries[-1][0] += FIRST_CACHED
    tables = NEW + OTHERS, [[9, 6]], entries, [[0, 11]], [[12, 11]], [[5, 13]]
    endings = [Ending(node, *map(list, tables)) for node in "ab"]
    migrations = [Migration("DROP INDEX i", "a", 1, 2)]
    return History(attempts, questions, [Refusal("b", 1, "57P03", "")], endings, migrations)


Doctor = Callable[[History], object]


def change(token: int, **fields: Any) -> Doctor:
    return lambda history: vars(history.attempts[token - 1]).update(fields)


def answer(number: int, **fields: Any) -> Doctor:
    return lambda history: vars(history.questions[number]).update(fields)


def everywhere(**tables: Any) -> Doctor:
    return lambda history: [vars(ending).update(tables) for ending in history.endings]


def fault(*fields: Any) -> Doctor:
    return lambda history: history.faults.append(Fault(*fields))


def skew(level: str) -> list[Doctor]:
    return [
        change(1, level=level, reads=[read(2, OLD[2])]),
        change(2, level=level, reads=[read(2, OLD[0])]),
    ]


def found(doctors: list[Doctor]) -> set[str]:
    history = sound()
    for doctor in doctors:
        doctor(history)
    return {kind for kind, _ in Audit(history).violations()}


ENTRIES = sound().endings[0].entries
SLOW = change(3, ended=7, longest_wait=6)
LONG_FORK = [
    change(3, reads=[read(2.5, NEW[0], OLD[2])]),
    change(4, reads=[read(2.5, OLD[0], NEW[2])]),
]
DOCTORED: list[tuple[str, list[Doctor]]] = [
    ("lost-commit", [everywhere(entries=ENTRIES[2:])]),
    ("aborted-kept", [change(1, fate="aborted", error="40001")]),
    ("aborted-kept", [everywhere(claims=[[9, 6], [8, 99]])]),
    ("partial", [everywhere(entries=ENTRIES[1:])]),
    ("partial", [change(1, wrote=NEW[:1])]),
    ("disagreement", [lambda history: history.endings[1].entries.pop()]),
    ("dirty", [change(3, reads=[read(1, [0, 1, 1, -1, 0])])]),
    ("lost-update", [everywhere(accounts=[OLD[0], *NEW[1:], *OTHERS])]),
    ("lost-update", [everywhere(accounts=NEW[1:] + OTHERS)]),
    ("lost-update", [change(5, reads=[read(4, [0, 1, -6, 1, 0])])]),
    ("torn-read", [change(3, reads=[Read(1, 2, [], 0, total=5)])]),
    ("torn-read", [change(3, reads=[Read(1, 2, [], 1)])]),
    ("index", [change(5, reads=[replace(read(4, NEW[0]), entries=0)])]),
    ("stale", [change(5, reads=[read(4, OLD[0])])]),
    ("stale", [change(5, reads=[read(4, OLD[2])])]),
    ("stale", [change(3, reads=[read(1, NEW[0])])]),
    ("stale", [change(4, reads=[read(2.4, NEW[0]), read(2.6, OLD[1])])]),
    ("stale", [change(7, wrote=[[0, 1, 1, 7, 0]])]),
    ("isolation", [change(4, reads=[read(2.4, OLD[0], NEW[1])])]),
    ("isolation", [change(4, level=REPEATABLE_READ)]),
    ("isolation", skew(SERIALIZABLE)),
    ("isolation", LONG_FORK),
    ("isolation", [change(1, held=[OLD[2]]), change(2, held=[OLD[0]])]),
    ("isolation", [change(1, held=[NEW[2]], level=REPEATABLE_READ, reads=[read(2, OLD[3])])]),
    ("stale", [change(6, held=[OLD[0]])]),
    ("stale", [change(7, held=[OLD[0]])]),
    ("dirty", [change(7, held=[[0, 1, 1, -1, 0]])]),
    ("lock", [change(9, locks=[Lock("x", True, 0.02)])]),
    ("lock", [change(9, locks=[Lock("x", True, 0.0)])]),
    ("phantom", [change(14, errand="sit", place=5), everywhere(seats=[[5, 13], [5, 14]])]),
    ("aborted-kept", [everywhere(seats=[[5, 13], [6, 7]])]),
    ("aborted-kept", [change(14, errand="fail")]),
    ("partial", [change(14, errand="sit", place=6)]),
    ("disagreement", [lambda history: history.endings[1].children.pop()]),
    ("delete", [change(14, errand="close", parent=8)]),
    ("delete", [change(14, errand="close", parent=11)]),
    ("delete", [change(14, errand="open", parent=14, place=1)]),
    ("aborted-kept", [everywhere(parents=[[0, 11], [1, 7]])]),
    ("aborted-kept", [everywhere(children=[[12, 11], [7, 11]])]),
    ("dirty", [change(14, errand="close", parent=7)]),
    ("foreign-key", [everywhere(children=[[12, 11], [9, 8]])]),
    ("foreign-key", [everywhere(children=[])]),
    ("foreign-key", [change(7, claim=None, errand="adopt", error="23503")]),
    ("stale", [change(14, errand="adopt", parent=8)]),
    ("stale", [change(9, parent=11), everywhere(children=[[12, 11], [9, 11]])]),
    ("vacuous", [lambda history: history.migrations.pop()]),
    ("vacuous", [change(8, locks=[])]),
    ("error", [lambda history: history.migrations.append(Migration("", "a", 1, 2, "XX000"))]),
    ("error", [change(7, error="23503")]),
    ("id", [change(1, promised_id=102)]),
    ("id", [change(1, current_id=999)]),
    ("outcome", [answer(1, answer="aborted")]),
    ("outcome", [answer(2, answer="committed")]),
    ("outcome", [answer(0, final=True)]),
    ("outcome", [answer(0, sent=4, received=4.1)]),
    ("outcome", [answer(1, sent=1, received=1.1), answer(0, answer="committed")]),
    ("no-outcome", [answer(1, answer="", error="lost")]),
    ("unique", [everywhere(claims=[[9, 6], [9, 7]])]),
    ("unique", [change(7, claim=8)]),
    ("sequence", [change(7, serials=[0])]),
    ("sequence", [change(5, tickets=[1])]),
    ("sequence-order", [change(1, tickets=[3])]),
    ("sequence-order", [change(5, tickets=[3, 2])]),
    ("sequence-order", [change(7, serials=[-1])]),
    ("txid-order", [change(1, txid=3)]),
    ("id", [change(5, txid=1)]),
    ("error", [change(15, cancelled=False)]),
    ("aborted-kept", [change(1, fate="aborted", error="57014", cancelled=True)]),
    ("error", [change(7, error="XX000")]),
    ("error", [answer(2, answer="", error="22023")]),
    ("error", [lambda history: history.refusals.append(Refusal("a", 1, "53300", ""))]),
    ("minority", [fault("minority", 0, 9, ["a"])]),
    ("stall", [SLOW]),
    ("stall", [SLOW, fault("down", 0, 9, ["b"])]),
    ("stall", [change(7, began=20, ended=21)]),
]


@pytest.mark.parametrize(("kind", "doctors"), DOCTORED)
def test_a_violation_is_noticed(kind: str, doctors: list[Doctor]) -> None:
    assert kind in found(doctors)


@pytest.mark.parametrize(
    "doctors",
    [
        [],
        skew(REPEATABLE_READ),
        [change(3, serials=[FIRST_CACHED + 1]), change(7, serials=[FIRST_CACHED])],
        [SLOW, fault("outage", 2, 5)],
        [fault("minority", 0, 9, ["b"])],
        [change(9, locks=[Lock("x", False, 0.02)])],
        [change(7, claim=None, errand="adopt", error="23503", began=0.2)],
        [change(2, errand="open", parent=2, place=1), change(1, errand="close", place=1)],
    ],
)
def test_what_is_allowed_passes(doctors: list[Doctor]) -> None:
    assert found(doctors) == set()


def test_a_history_is_read_back_as_it_was_written(tmp_path: Path) -> None:
    history = sound()
    lines = [*map(line, history.attempts), *map(line, history.questions)]
    lines += [*map(line, history.refusals), *map(line, history.endings)]
    lines += map(line, history.migrations)
    (tmp_path / "all.jsonl").write_text("".join(lines))
    assert load(tmp_path) == history
