"""Plants violations in a sound history, one at a time. The judge must name each."""

import pickle
from collections.abc import (
    Callable,
)
from typing import Any

from . import judge
from .model import Record, Row
from .timeline import RC, Timeline


def paid(j: Timeline, test: Callable[[Record], object] = lambda tx: True) -> Record:
    """A commit from the middle of the run."""
    return next(
        tx
        for tx in j.order[len(j.order) // 2 :] + j.order[1:]
        if tx["fate"] == "committed" and tx["session"] and test(tx)
    )


def having(
    j: Timeline, kinds: set[str], test: Callable[[Record], object] = lambda tx: tx["level"] == RC
) -> tuple[Record, Record]:
    def pick(tx: Record) -> list[Record]:
        return [
            op
            for op in tx["ops"]
            if op["kind"] in kinds
            and op.get("count")
            and op["k"] <= j.o.hot
            and (op["kind"] == "seek" or tx["rows"].get(op["key"]) == [op])
        ]

    tx = paid(j, lambda tx: pick(tx) and test(tx))
    return tx, pick(tx)[0]


def version(j: Timeline, op: Record, index: int) -> list[Row]:
    return [j.versions[op["key"]][1][index][:4]]


def middle(j: Timeline, what: str, test: Callable[[Record], object] = lambda each: True) -> Record:
    entries = [each for each in j.all[what] if test(each)]
    return entries[len(entries) // 2]


def swap(j: Timeline) -> None:
    a = paid(j)
    b = j.order[a["at"] + 300]
    a["fed"]["changes"], b["fed"]["changes"] = b["fed"]["changes"], a["fed"]["changes"]


def streamed(j: Timeline) -> Any:
    return next(
        new
        for _, name, _, new in having(j, {"add"})[0]["fed"]["changes"]
        if name != "ledger" and new
    )


def fault(j: Timeline, history: list[Record]) -> None:
    tx = paid(j, lambda tx: tx["host"][0] == "n")
    history.append(
        dict(
            what="fault",
            kind="minority",
            hosts=[tx["host"]],
            start=tx["began"] - 1,
            cut=tx["began"] - 1,
            healed=tx["ended"] + 1,
            end=tx["ended"] + 1,
        )
    )


def refuse(j: Timeline, code: str, kinds: set[str]) -> Record:
    tx, op = having(
        j,
        kinds,
        lambda tx: (
            tx["level"] == RC
            and tx["form"] == "plain"
            and not tx["asks"]
            and not tx["impatient"]
            and not j.faults(tx["began"], tx["ended"])
        ),
    )
    return dict(
        tx,
        token=-1,
        fate="aborted",
        error=code,
        text="",
        ops=[{k: v for k, v in op.items() if k != "count"} | dict(a=0, k=j.o.rows + 1)],
        began=tx["began"],
    )


def earlier_clock(j: Timeline) -> None:
    having(j, {"mix"}, lambda tx: tx["ops"][-1]["kind"] in ("enter", "number"))[0]["entry"].update(
        clock="2020-01-01 00:00:00+00"
    )


def old_reading(
    j: Timeline,
    kinds: set[str],
    index: int,
    test: Callable[[Record], object] = lambda tx: tx["level"] == RC,
) -> None:
    _, op = having(j, kinds, test)
    op["rows"] = version(j, op, index)


PLANTS: dict[str, Callable[[Timeline, list[Record]], object]] = {
    "lost-commit": lambda j, h: h.remove(paid(j)["fed"]),
    "aborted-kept": lambda j, h: paid(j).update(fate="aborted"),
    "feed-repeats": lambda j, h: h.append(dict(paid(j)["fed"])),
    "twice": lambda j, h: h.append(dict(paid(j)["fed"], commit=1 << 60)),
    "feed-partial": lambda j, h: paid(j)["fed"].update(changes=[]),
    "feed-differs-from-table": lambda j, h: j.all["final"][0]["tokens"].pop(),
    "order-against-time": lambda j, h: swap(j),
    "feed-wrong-row": lambda j, h: streamed(j).update(bal="999999"),
    "feed-wrong-column": lambda j, h: streamed(j).update(extra=None),
    "final-row": lambda j, h: j.all["final"][0]["rows"].pop(),
    "nodes-differ": lambda j, h: j.all["final"][1]["rows"].pop(),
    "lock-did-not-hold": lambda j, h: old_reading(j, {"share", "update", "nokey"}, 0),
    "bound-broken": lambda j, h: having(j, {"debit"})[1].update(b=10**9),
    "overdraft": lambda j, h: having(j, {"add"})[1].update(a=-(10**9)),
    "stale-reply": lambda j, h: old_reading(j, {"read"}, 0),
    "early-reply": lambda j, h: old_reading(j, {"read"}, -1),
    "impossible-reply": lambda j, h: having(j, {"seek"})[1]["rows"].append((0, 1, -5, 0, 0)),
    "snapshot-changes": lambda j, h: old_reading(j, {"read"}, 0, lambda tx: tx["level"] != RC),
    "torn-look": lambda j, h: middle(j, "look")["rows"].pop(),
    "stale-look": lambda j, h: middle(j, "look").update(
        rows=next(e for e in j.all["look"] if e["t"] == middle(j, "look")["t"])["rows"]
    ),
    "stale-slot": lambda j, h: middle(j, "whole", lambda e: e["source"] == "slot").update(
        lsn=j.lsns[-1]
    ),
    "torn-old snapshot": lambda j, h: middle(j, "whole", lambda e: e["source"] == "old snapshot")[
        "rows"
    ].pop(),
    "slots-differ": lambda j, h: middle(j, "second", lambda e: len(e["fed"]) > 2)["fed"].pop(1),
    "position-behind": lambda j, h: middle(j, "position").update(lsn=j.lsns[1]),
    "time-goes-back": lambda j, h: earlier_clock(j),
    "session-time-goes-back": lambda j, h: earlier_clock(j),
    "time-before-what-it-saw": lambda j, h: earlier_clock(j),
    "session-state": lambda j, h: paid(j)["entry"].update(me="0"),
    "sequence": lambda j, h: paid(j, lambda tx: tx["entry"]["seq"])["entry"].update(seq="0"),
    "unlisted-session-goes-on": lambda j, h: middle(j, "listing").update(pids=[]),
    "outbox-skips": lambda j, h: middle(j, "outbox", lambda e: e["tokens"])["tokens"].pop(),
    "notification": lambda j, h: middle(j, "listener", lambda e: len(e["heard"]) > 2)["heard"].pop(
        1
    ),
    "wrong-outcome": lambda j, h: h.append(
        dict(
            what="outcome",
            token=paid(j)["token"],
            answer=["aborted"] * 2,
            error=None,
            sent=0,
            got=0,
        )
    ),
    "minority-commits": fault,
    "wait": lambda j, h: paid(j)["waits"].insert(0, (0, 60)),
    "hang": lambda j, h: paid(j).update(lost="TimeoutError"),
    "proxied-session-ends": lambda j, h: paid(j, lambda tx: tx["host"][0] == "p").update(
        lost="closed"
    ),
    "false-overdraft": lambda j, h: h.append(refuse(j, "23514", {"add"})),
    "false-orphan": lambda j, h: h.append(refuse(j, "23503", {"add"})),
    "needless-40001": lambda j, h: h.append(refuse(j, "40001", {"add"})),
    "error-XX000": lambda j, h: h.append(refuse(j, "XX000", {"add"})),
}


def missed(history: list[Record]) -> list[str]:
    sound, missing = pickle.dumps(history), []
    for kind, plant in PLANTS.items():
        copy = pickle.loads(sound)
        try:
            plant(judge.judge(copy), copy)
            missing += [kind] * (kind not in judge.judge(copy).found)
        except (StopIteration, IndexError):
            missing.append(f"{kind} (no place for it)")
    print(f"planted {len(PLANTS)} kinds, and missed {missing}")
    return missing
