"""Replays each row's commits, and holds locks, streamed rows and the final tables to that."""

from collections import defaultdict
from typing import Any

from .model import ADDS, TABLES, WRITES, Key, Record, Row, after, finds
from .timeline import NEVER, Timeline, brief, moment

MOVES = {"away", "back", "reborn"}
Complaints = list[tuple[int, str, str]]
"""Each has a place in the order, a kind and a text."""
Doubts = list[tuple[int, set[int]]]
"""Each has a place, and operations there whose replies were lost."""


def replay(j: Timeline) -> None:
    users: dict[Key, list[Record]] = defaultdict(list)
    published = {int(d) for d in j.o.publish if d.isdigit()}
    for tx in j.order[1:]:
        j.published.append(published)
        published = published if tx.get("publishes") is None else set(tx["publishes"])
        tx["streamed"] = defaultdict(list)
        for _, name, old, new in tx["fed"]["changes"]:
            if name != "ledger":
                key = (
                    TABLES.index(name.split("_")[0]),
                    int((new or old)["t"]),
                    abs(int((new or old)["id"])),
                )
                tx["streamed"][key].append(
                    [
                        row
                        and row["bal"] is not None
                        and tuple(int(row[c]) for c in ("id", "bal", "n", "h"))
                        for row in (old, new)
                    ]
                )
                if new and ("misfit" in new or new.get("extra", "7") != "7" or not new["pad"]):
                    j.bad("feed-wrong-column", f"{new} {brief(tx)}")
        for key in tx["rows"].keys() | tx["streamed"].keys():
            users[key].append(tx)
    final = {(w, t, abs(row[0])): tuple(row) for w, t, *row in j.all["final"][0]["rows"]}
    kids = {(2, t, abs(k)): total for t, k, total in j.all["final"][0]["kids"]}
    for key in users.keys() | final.keys():
        end = final.get(key, j.first(key)[:4]) + (kids.get(key, 0),)
        skipped: set[int] = set()
        versions, wrong, doubts = follow(j, key, users[key], end, set())
        while wrong:  # An operation whose reply was lost may have found no row.
            tries = [
                (more, follow(j, key, users[key], end, skipped | more))
                for at, more in [d for d in doubts if d[0] <= wrong[0][0]][-12:]
                if not more <= skipped
            ]
            if not (better := [t for t in tries if not t[1][1] or t[1][1][0][0] > wrong[0][0]]):
                break
            more, (versions, wrong, doubts) = max(
                better, key=lambda t: t[1][1][0][0] if t[1][1] else NEVER
            )
            skipped |= more
        j.versions[key] = [at for at, _ in versions], [row for _, row in versions]
        for _, kind, text in wrong[:3]:
            j.bad(kind, f"{key} {text}")
        j.moves[key] = [
            tx["at"]
            for tx in users[key]
            if any(op["kind"] in MOVES and op.get("count", 1) for op in tx["rows"].get(key, ()))
        ]
    for other in j.all["final"][1:]:
        if sorted(other["rows"]) != sorted(j.all["final"][0]["rows"]):
            j.bad("nodes-differ", other["host"])


def queues(j: Timeline) -> None:
    """Whoever has got a lock must from then on see the commits of those who had it before."""
    last: dict[tuple[object, str], int] = defaultdict(int)
    for tx in j.order[1:]:
        held = []
        for key, ops in tx["rows"].items():
            for op in ops:
                kind = op["kind"].split("-")[0]
                if op.get("count") and kind not in ("read", "keyshare", "kid"):
                    mode = (
                        "share"
                        if kind == "share"
                        else "add"
                        if kind in ADDS - {"addget"} and (key[0] in (1, 2) or j.o.ddl)
                        else "all"
                    )
                    place = (kind, *key[1:]) if kind == "advisory" else key
                    op["behind"] = max(
                        last[place, other]
                        for other in ("share", "add", "all")
                        if other != mode or mode == "all"
                    )
                    held.append((place, mode))
        last.update(dict.fromkeys(held, tx["at"]))


def follow(
    j: Timeline, key: Key, users: list[Record], end: Row, skipped: set[int]
) -> tuple[list[tuple[int, Row]], Complaints, Doubts]:
    """One row's commits. What a transaction locked or changed must still be so at its place."""
    wrong: Complaints = []
    doubts: Doubts = []
    row = j.first(key)
    clock: tuple[str, Any] = "", None

    def complain(kind: str, text: str) -> None:
        wrong.append((tx["at"], kind, f"{text} {brief(tx)}"))

    versions = [(0, row)]
    for tx in users:
        old, steps, ops, holds = row, [row[:4]], tx["rows"].get(key, []), False
        unheard = [op for op in ops if "count" not in op and op["kind"] in WRITES]
        doubts += [
            (tx["at"], {id(op) for op in unheard[i : j + 1]})
            for i in range(len(unheard))
            for j in range(i, len(unheard))
        ]
        for op in ops:
            kind = op["kind"]
            op["acted"] = (
                op["count"] if "count" in op else finds(kind, row, op) and id(op) not in skipped
            )
            if not op["acted"] or kind == "read":
                continue
            if not finds(kind, row, op):
                complain(
                    "bound-broken" if row[0] > 0 and kind == "debit" else "acted-on-absent-row",
                    f"{kind} met {row}",
                )
            row = after(kind, row, op)
            if kind in WRITES:
                steps.append(row[:4])
                if row[1] < 0:
                    if not any(later["kind"] in ADDS for later in ops[ops.index(op) + 1 :]):
                        complain("overdraft", f"{row}")
                    elif key[0] in j.published[tx["at"]]:  # Only the feed shows such a row.
                        complain("overdraft-in-between", f"{row}")
            if op.get("rows") and not kind.startswith("keyshare"):
                holds = True
                j.counts["locked readings"] += 1
                if op["rows"] != [row[:4]]:
                    writer = brief(j.order[versions[-1][0]]) if versions[-1][0] else None
                    complain("lock-did-not-hold", f"{kind} should have given {row} after {writer}:")
        if (
            holds
            and tx["ops"][-1]["kind"] in ("enter", "number")
            and tx["entry"]["clock"]
            and moment(tx["entry"]["clock"]) <= moment(clock[0] or "2000-01-01 00:00:00+00")
        ):
            complain(
                "time-goes-back", f"{tx['entry']['clock']} after {clock[0]} of {brief(clock[1])}"
            )
        streamed = tx["streamed"].get(key, [])
        if key[0] not in j.published[tx["at"]]:
            if streamed and tx.get("publishes") is None:
                complain("feed-unpublished", f"{streamed}")
        elif "ddl" in tx:
            if any(new != row[:4] for _, new in streamed):
                complain("feed-wrong-row", f"{streamed} for {row}")
        else:
            j.counts["streamed rows"] += len(streamed)
            if [new for _, new in streamed if new] != steps[1:] or any(
                before and before not in steps for before, _ in streamed
            ):
                complain("feed-wrong-row", f"{streamed} for {steps}")
        if row != old:
            versions.append((tx["at"], row))
            if len(steps) > 1 and moment(tx["entry"]["clock"]) > moment(
                clock[0] or "2000-01-01 00:00:00+00"
            ):
                clock = tx["entry"]["clock"], tx
    if row[:5] != end:
        wrong.append((len(j.order), "final-row", f"is {end}, and should be {row}"))
    return versions, wrong, doubts
