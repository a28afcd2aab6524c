"""Holds each error, lost connection, wait and look-up to its possible causes."""

from collections import Counter
from functools import partial
from typing import Any

from .model import ADDS, SQL, Record, Row
from .timeline import RC, Timeline, brief

FAULTY = {"40001", "40P01", "57P01", "57P03"}
OUTAGES = {"blackout", "two", "abandon"}


def is_short(j: Timeline, op: Record, row: Row) -> bool:
    unheard = sum(
        min(0, e["a"])
        for e in op["before"]
        if e["key"] == op["key"] and "count" not in e and e["kind"] in ADDS
    )
    return bool(j.overlay(row, op["key"], op["before"])[1] + unheard + op["a"] < 0)


def errors(j: Timeline) -> None:
    pids = {each["pid"] for each in j.all["terminated"]}
    ended = {s["session"] for s in j.all["session"] if s.get("left") or s["pid"] in pids}
    for tx in j.txs.values():
        code, near = tx["error"], j.faults(tx["began"], tx["ended"])
        if code:
            j.counts[code] += 1
            failed: Any = next(
                (op for op in tx["ops"] if "count" not in op and "cursor" not in op), None
            )
            suspects = [
                op for op in tx["ops"] if op["kind"] in SQL and "sent" in op and "count" not in op
            ]
            span = j.low(tx["began"]), j.high(tx["ended"])
            if code == "23514":
                suspects = suspects if tx["form"] == "call" else [failed]
                if not any(
                    op["kind"] in ADDS and j.within(op["key"], [span], partial(is_short, j, op))
                    for op in suspects
                ):
                    j.bad("false-overdraft", brief(tx))
            elif code == "23503":
                if not any(
                    op["kind"] == "kid"
                    and (
                        j.within(op["key"], [span], lambda row: row[0] < 0)
                        or j.moved(op["key"], *span)
                        or any(e["kind"] == "away" for e in op["before"])
                    )
                    for op in suspects
                ):
                    j.bad("false-orphan", brief(tx))
            elif (
                code == "40001"
                and "node was lost" in tx["text"]
                and tx["host"][0] == "p"
                and "ddl" not in tx
                and not tx["stepwise"]
                and tx["session"] not in ended
                and not any("count" in op for op in tx["ops"])
                and sum(len(f["hosts"]) for f in near if f["hosts"][0][0] == "n") < 3
            ):
                j.bad("not-run-again", brief(tx))
            elif (
                code == "40P01"
                and not (near or j.o.again or j.o.ddl)
                and "away=0" in j.o.mix
                and "advisory=0" in j.o.mix
            ):
                j.bad("needless-deadlock", brief(tx))
            elif (
                code == "40001"
                and tx["level"] == RC
                and not near
                and not tx.get("meddled")
                and not tx.get("asks")
                and "ddl" not in tx
            ):
                if not any(op["table"] == 3 and j.moved(op["key"], *span) for op in suspects):
                    j.bad(
                        "40001-for-a-passed-key"
                        if any(j.moved(key, *span) for key in tx["rows"])
                        else "needless-40001",
                        brief(tx),
                    )
            elif not (
                code in FAULTY
                or j.o.ddl
                and "result type" in tx["text"]
                or code in ("57014", "55P03")
                and tx["impatient"]
                or code == "55P03"
                and any("nowait" in op["kind"] for op in tx["ops"])
            ):
                j.bad("error-" + code, brief(tx))
        outage = [
            f
            for f in near
            if f["kind"] in OUTAGES
            or f["kind"].startswith("store")
            and j.o.stores == 1
            or tx["host"] in f["hosts"]
        ]
        if tx.get("lost") == "TimeoutError":
            j.bad("hang", brief(tx))
        elif (
            tx.get("lost")
            and tx["host"][0] == "p"
            and tx["session"] not in ended
            and sum(f["hosts"][0][0] == "n" for f in near) < 3
            and not (code == "57014" and any(op["kind"] in ("undo", "save") for op in tx["ops"]))
            and not any(f["kind"] in ("proxy-kill", "proxy-away") for f in outage)
        ):
            j.bad("proxied-session-ends", f"{[f['kind'] for f in near]} {brief(tx)}")
        for sent, got in tx["waits"]:
            excused = sum(
                max(0, min(got, f["end"]) - max(sent, f["start"]))
                for f in near
                if f in outage or f["kind"].startswith("proxy")
            )
            j.counts["longest wait, ms"] = max(
                j.counts["longest wait, ms"], int(1000 * (got - sent - excused))
            )
            if got - sent - excused > 5:
                j.bad("wait", f"{got - sent:.1f} s {[f['kind'] for f in near]} {brief(tx)}")
        for f in near:
            if (
                f["kind"] == "minority"
                and j.o.nodes > 2
                and tx["host"] in f["hosts"]
                and tx["fate"] == "committed"
                and f["cut"] < tx["commit"]
                and tx["ended"] < f["healed"]
            ):
                j.bad("minority-commits", brief(tx))
    for each in j.all["failure"] + j.all["refused"]:
        if each["code"] == "55000" and any(
            f["kind"] == "abandon" for f in j.faults(each["at"], each["at"])
        ):
            j.counts["refused in doubt"] += 1
        elif (
            each["code"] not in FAULTY | {"lost"}
            and not (j.o.ddl and "result type" in each.get("text", ""))
            and (each.get("job"), each["code"]) != ("consumer", "55006")
        ):
            j.bad(f"error-{each['code']}-in-{each.get('job', 'log-in')}", str(each))
        elif each.get("text") == "TimeoutError":
            j.bad("hang", str(each))
    for q in j.all["outcome"]:
        j.counts["outcomes"] += 1
        truth = "committed" if "at" in j.txs[q["token"]] else "aborted"
        if q["error"] not in FAULTY and (
            q["error"] or q["answer"][1] != truth or q["answer"][0] not in (truth, "in progress")
        ):
            j.bad("wrong-outcome", f"{q} {brief(j.txs[q['token']])}")
    for xid, count in Counter(tx["xid"] for tx in j.order[1:] if "xid" in tx).items():
        if count > 1:
            j.bad("id-twice", xid)
    for each in j.all["problem"]:
        j.bad(each["kind"], each["text"])
