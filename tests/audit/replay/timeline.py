"""The feed's order of commits, and the places in it that real time allows."""

from argparse import Namespace
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from datetime import datetime
from itertools import accumulate
from typing import Any

from .model import SQL, TABLES, Key, Record, Row, after

RC, NEVER = "READ COMMITTED", float("inf")
Spans = list[tuple[int, int]]
"""Ranges of places in the order, with both ends included."""
moment = datetime.fromisoformat


def brief(tx: Record) -> str:
    def show(op: Record) -> str:
        if op["kind"] not in SQL and op["kind"] != "seek":
            return str(op["kind"])
        kind, result = "cursor" if "cursor" in op else op["kind"], op.get("rows", op.get("count"))
        return f"{kind}({TABLES[op['table']]},{op['k']},{op['a']})={result}"

    ops = " ".join(map(show, tx["ops"]))
    form = " ".join(
        str(tx[k]) if isinstance(tx[k], str) else k
        for k in (
            "form",
            "literal",
            "block",
            "stepwise",
            "burst",
            "asks",
            "ddl",
            "lost",
            "error",
            "text",
        )
        if tx.get(k)
    )
    return (
        f"[{tx['token']} #{tx.get('at')} {tx['host']} {tx['began']:.3f}..{tx['ended']:.3f} "
        f"{tx['fate']} {tx['level']} {form}: {ops}]"
    )


class Timeline:
    """A history, the order of its commits, and the violations found so far."""

    def __init__(self, history: list[Record]) -> None:
        self.all: dict[str, list[Record]] = defaultdict(list)
        for entry in history:
            self.all[entry["what"]].append(entry)
        self.o = Namespace(**self.all["options"][0])
        self.found: dict[str, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.order: list[Record] = [{}]  # Place 0 is the state before the first commit.
        # The replay fills these: each row's versions and their places, where its key moved,
        # and the tables that were published at each place.
        self.versions: dict[Key, tuple[list[int], list[Row]]] = {}
        self.moves: dict[Key, list[int]] = defaultdict(list)
        self.published: list[set[int]] = [set()]
        self.txs = {tx["token"]: tx for tx in self.all["tx"]}
        for tx in self.txs.values():
            tx.pop("at", None)
            tx.setdefault("ended", NEVER)
            self.divide(tx)

    def bad(self, kind: str, text: str) -> None:
        self.found[kind].append(text)

    def divide(self, tx: Record) -> None:
        """Gives each operation earlier ones that still stand, and each row those that commit."""
        standing: list[Record] = []
        saved = 0
        for op in tx["ops"]:
            op["key"] = op["table"], op["t"], op["k"]
            op["before"] = list(standing)
            if op["kind"] == "save":
                saved = len(standing)
            elif op["kind"] == "undo":
                del standing[saved:]
            elif op["kind"] in SQL:
                standing.append(op)
        tx["rows"] = defaultdict(list)
        for op in standing:
            tx["rows"][op["key"]].append(op)

    def faults(self, start: float, end: float, slack: float = 3) -> list[Record]:
        return [
            f
            for f in self.all["fault"]
            if f["start"] < end
            and start < f["end"] + slack
            and f["kind"] not in ("clock", "backup")
        ]

    def arrange(self) -> None:
        """Takes the order from the feed, and holds it to what clients were told, and when."""
        last = 0
        for fed in self.all["fed"]:
            entries = [new for what, name, _, new in fed["changes"] if name == "ledger"]
            if fed["commit"] <= last:
                self.bad("feed-repeats", f"{fed['commit']} after {last}")
                continue
            last = fed["commit"]
            tx = self.txs.get(int(entries[0]["token"])) if len(entries) == 1 else None
            if not tx or "at" in tx:
                self.bad("twice" if tx else "feed-partial", str(fed)[:600])
                continue
            tx.update(at=len(self.order), fed=fed, entry=entries[0])
            self.order.append(tx)
        for tx in self.txs.values():
            self.counts[tx["fate"]] += 1
            if tx["fate"] == ("aborted" if "at" in tx else "committed"):
                self.bad("aborted-kept" if "at" in tx else "lost-commit", brief(tx))
            if "odd" in tx:
                self.bad("odd-reply", tx["odd"] + brief(tx))
        tokens = {tx["token"] for tx in self.order[1:]}
        for final in self.all["final"]:
            if final["tokens"] != tokens:
                self.bad(
                    "feed-differs-from-table",
                    (
                        f"{final['host']}: only in the table "
                        f"{list(final['tokens'] - tokens)[:5]}, only in the feed "
                        f"{list(tokens - final['tokens'])[:5]}"
                    ),
                )
        self.sent = list(accumulate([0] + [tx.get("commit", 0) for tx in self.order[1:]], max))
        self.lsns = [0] + [tx["fed"]["commit"] for tx in self.order[1:]]
        told = [(tx["fed"]["got"], tx["at"]) for tx in self.order[1:]] + [
            (tx["waits"][-1][1] if tx["waits"] else tx["ended"], tx["at"])
            for tx in self.order[1:]
            if tx["fate"] == "committed"
        ]
        told += [
            (q["got"], self.txs[q["token"]]["at"])
            for q in self.all["outcome"]
            if q["answer"] and q["answer"][1] == "committed" and "at" in self.txs[q["token"]]
        ]
        told += [
            (when, self.txs[token]["at"])
            for each in self.all["listener"]
            for token, when in each["heard"]
            if "at" in self.txs[token]
        ]
        told.sort()
        self.told, self.known = (
            [0] + [when for when, _ in told],
            list(accumulate([0] + [at for _, at in told], max)),
        )
        for tx in self.order[1:]:
            sent: Any = tx.get("commit", tx["began"])
            if self.low(sent) >= tx["at"]:
                self.bad("order-against-time", brief(tx))

    def low(self, time: float) -> int:
        """The last commit that anybody had been told of."""
        return int(self.known[bisect_left(self.told, time) - 1])

    def high(self, time: float) -> int:
        """The last commit that can have been made."""
        return bisect_right(self.sent, time) - 1

    def first(self, key: Key) -> Row:
        return key[2], self.o.start, 0, 0, 0, None

    def within(self, key: Key, spans: Spans, fits: Callable[[Row], bool]) -> Spans:
        """The parts of these spans of the order in which the row's version fits."""
        ats, rows = self.versions.get(key) or ([0], [self.first(key)])
        left = []
        for low, high in spans:
            for i in range(bisect_right(ats, low) - 1, bisect_right(ats, high)):
                if fits(rows[i]):
                    left.append(
                        (max(low, ats[i]), min(high, ats[i + 1] - 1) if i + 1 < len(ats) else high)
                    )
        return left

    def overlay(self, row: Row, key: Key, before: Sequence[Record]) -> Row:
        for op in before:
            if op["key"] == key and op.get("count"):
                row = after(op["kind"], row, op)
        return row

    def moved(self, key: Key, low: int, high: int) -> bool:
        return bisect_right(self.moves[key], high) > bisect_right(self.moves[key], low)
