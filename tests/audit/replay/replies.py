"""Finds a place in the order for every reply and snapshot."""

from bisect import bisect_left, bisect_right
from collections.abc import Collection, Sequence
from functools import partial
from itertools import accumulate

from .model import ADDS, SCANS, SQL, Key, Record, Row, after, finds
from .timeline import RC, Spans, Timeline, brief, moment


def shows(j: Timeline, key: Key, before: Sequence[Record], wanted: Row | None, row: Row) -> bool:
    return j.overlay(row, key, before)[:4] == wanted


def is_sought(j: Timeline, op: Record, key: Key, seen: Row | None, row: Row) -> bool:
    """Whether a search by colour was right to show this of the row, or to leave it out."""
    row = j.overlay(row, key, op["before"])
    return seen == (row[:4] if row[5] == op["x"] % 3 else None)


def snapshot(
    j: Timeline,
    rows: list[tuple[Key, Row]],
    keys: Collection[Key],
    spans: Spans,
    before: Sequence[Record] = (),
) -> Spans:
    seen = {key: row for key, row in rows}
    if len(seen) != len(rows):
        return []
    for key in keys:
        wanted = seen.get(key) or (j.first(key)[:4] if keys is j.versions else None)
        spans = j.within(key, spans, partial(shows, j, key, before, wanted))
    return spans


def look(
    j: Timeline, t: int, rows: list[Row], spans: Spans, before: Sequence[Record] = ()
) -> Spans:
    keys = [(w, t, k) for w in range(4) for k in range(1, j.o.hot + 1)]
    return snapshot(j, [((w, t, abs(row[0])), tuple(row)) for w, *row in rows], keys, spans, before)


def explain(j: Timeline, op: Record, spans: Spans) -> Spans:
    kind, key = op["kind"], op["key"]
    if kind == "look":
        return look(j, op["t"], op["rows"], spans, op["before"])
    if kind == "seek":
        seen = {abs(row[1]): row[1:] for row in op["rows"]}
        for k in range(1, j.o.hot + 1):
            key = op["table"], op["t"], k
            spans = j.within(key, spans, partial(is_sought, j, op, key, seen.get(k)))
        return spans * (len(seen) == len(op["rows"]))

    def fits(row: Row) -> bool:
        row = j.overlay(row, key, op["before"])
        if not op["count"]:
            return not finds(kind, row, op)
        return finds(kind, row, op) and (
            "rows" not in op or op["rows"] == [after(kind, row, op)[:4]]
        )

    return j.within(key, spans, fits)


def reads(j: Timeline, op: Record, key: Key) -> bool:
    return bool(
        op["kind"] not in SCANS
        and key == op["key"]
        or op["kind"] == "look"
        and key[1] == op["t"]
        and key[2] <= j.o.hot
        or op["kind"] == "seek"
        and key[:2] == op["key"][:2]
        and any(abs(row[1]) == key[2] for row in op["rows"])
    )


def reading(j: Timeline, each: Record, spans: Spans) -> Spans:
    """The parts of these spans that explain a reading outside any payer's transaction."""
    if "source" not in each:
        return look(j, each["t"], each["rows"], spans)
    return snapshot(
        j, [((w, t, abs(row[0])), tuple(row)) for w, t, *row in each["rows"]], j.versions, spans
    )


def replies(j: Timeline) -> None:
    """Each reply must be true at some place in the order that real time allows."""
    shown: list[tuple[float, float, Spans, Record | None]] = []
    for tx in j.txs.values():
        ops = [
            op for op in tx["ops"] if "count" in op and (op["kind"] in SQL or op["kind"] in SCANS)
        ]
        top, floor = tx.get("at", len(j.order)) - 1, 0
        holders: list[int] = []
        if tx["level"] != RC and ops:
            first = next(op for op in tx["ops"] if op["kind"] not in ("save", "undo", "release"))
            start = tx["waits"][1] if tx["stepwise"] else tx["waits"][0]
            spans = [(j.low(start[0]), min(top, j.high(first["got"])))]
        for op in ops:
            j.counts["replies"] += 1
            if op["kind"].endswith("-skip") and not op["count"]:
                continue
            if tx["level"] == RC:
                spans = [(max(floor, j.low(op["sent"])), min(top, j.high(op["got"])))]
            left = explain(j, op, spans)
            if left and tx["level"] == RC and holders:
                # A routine may read while the last holder is still committing.
                # It must see that one's writes, if not all earlier commits.
                need = max(
                    [0]
                    + [
                        at
                        for at in holders
                        if tx["form"] != "call"
                        or any(
                            reads(j, op, key) and at in j.versions[key][0]
                            for key in j.order[at]["rows"]
                        )
                    ]
                )
                spans, left = (
                    [(max(need, spans[0][0]), spans[0][1])],
                    [(max(low, need), high) for low, high in left if high >= need],
                )
            if (
                not left
                and tx["level"] == RC
                and not op["count"]
                and op["kind"] not in SCANS | {"read", "upsert"}
                and j.moved(op["key"], *spans[0])
            ):
                continue
            if not left:
                anywhere = explain(j, op, [(0, len(j.order))])
                kind = (
                    "impossible-reply"
                    if not anywhere
                    else "snapshot-changes"
                    if tx["level"] != RC
                    else "stale-reply"
                    if anywhere[0][0] < spans[0][0]
                    else "early-reply"
                )
                j.bad(
                    kind,
                    (
                        f"{op['kind']} {op['key']} {op.get('rows')} in {spans[:3]} fits "
                        f"{anywhere[:3]} {brief(tx)}"
                    ),
                )
                break
            spans = left
            if (
                "at" in tx
                and tx["ops"][-1]["kind"] in ("enter", "number")
                and (op.get("rows") or op.get("behind") and op["kind"] not in ADDS)
            ):
                ats = j.versions.get(op["key"], ([0], []))[0] if op["kind"] not in SCANS else [0]
                for at in {ats[bisect_right(ats, left[0][0]) - 1], op.get("behind", 0)} - {0}:
                    j.counts["times compared"] += 1
                    if moment(j.order[at]["entry"]["clock"]) >= moment(tx["entry"]["clock"]):
                        j.bad(
                            "time-before-what-it-saw",
                            (
                                f"{op['kind']} {tx['entry']['clock']} {brief(tx)} saw "
                                f"{j.order[at]['entry']['clock']} {brief(j.order[at])}"
                            ),
                        )
            holders += [op["behind"]] if op.get("behind", 0) > spans[0][0] - 50 > 0 else []
            if op["kind"] in SCANS | {"read"}:
                floor = left[0][0]
                shown.append(
                    (op["sent"] if tx["level"] == RC else tx["began"], op["got"], left, tx)
                )
        else:
            if tx["level"] != RC and ops and "at" in tx:
                for key, standing in tx["rows"].items():
                    if any(
                        op.get("count")
                        and op["kind"].split("-")[0] not in ("read", "keyshare", "kid", "advisory")
                        for op in standing
                    ):
                        ats, rows = j.versions.get(key) or ([0], [j.first(key)])
                        last = rows[bisect_right(ats, top) - 1]
                        if not j.within(key, spans, partial(shows, j, key, (), last[:4])):
                            j.bad("second-writer-won", brief(tx))
                if tx["level"] == "SERIALIZABLE" and not all(
                    explain(j, op, [(top, top)])
                    for op in ops
                    if op["count"] or not op["kind"].endswith("-skip")
                ):
                    j.bad("not-serializable", brief(tx))
    for each in j.all["look"] + j.all["whole"]:
        source = each.get("source", "look")
        j.counts[source + " readings"] += 1
        spans = [(0 if source == "follower" else j.low(each["sent"]), j.high(each["got"]))]
        if source == "slot":
            at = bisect_left(j.lsns, each["lsn"], 1) - 1
            spans = [(at, at)] * (spans[0][0] <= at)
        if not (left := reading(j, each, spans)):
            anywhere = reading(j, each, [(0, len(j.order))])
            j.bad(
                f"{'stale' if anywhere else 'torn'}-{source}",
                (
                    f"{each['host']} {each['sent']:.3f}..{each['got']:.3f} in {spans} fits "
                    f"{anywhere[:3]} {each['rows'][:24]}"
                ),
            )
        elif source != "follower":
            shown.append((each["sent"], each["got"], left, None))
    shown.sort(key=lambda each: each[1])
    times, least = (
        [0] + [each[1] for each in shown],
        list(accumulate([0] + [each[2][0][0] for each in shown], max)),
    )
    for sent, _, left, reader in shown:
        if left[-1][1] < least[bisect_left(times, sent) - 1]:
            j.bad("read-goes-back", f"{sent:.3f} {left} {reader and brief(reader)}")
