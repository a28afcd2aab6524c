"""Checks sessions' state, sequences, listings, notifications and positions in the feed."""

from bisect import bisect_left
from datetime import timedelta
from itertools import accumulate, pairwise

from .timeline import Timeline, brief, moment


def sessions(j: Timeline) -> None:
    sessions = {s["session"]: s for s in j.all["session"]}
    state: dict[int, tuple[int, str | None, int]] = {}
    paid = [tx for tx in j.order[1:] if tx["session"]]
    for tx in paid:
        me, last, token = state.get(tx["session"], (tx["session"], None, 0))
        if token > tx["token"]:
            j.bad("session-out-of-order", brief(tx))
        me = tx["token"] if any(op["kind"] == "become" for op in tx["ops"]) else me
        entry = tx["entry"]
        if (entry["me"], int(entry["pid"])) != (str(me), sessions[tx["session"]]["pid"]):
            j.bad("session-state", f"{entry} for {me} {brief(tx)}")
        if (
            moment(entry["clock"]) < moment(entry["at"])
            or last
            and moment(entry["at"]) < moment(last)
        ):
            j.bad("session-time-goes-back", f"{entry} after {last} {brief(tx)}")
        state[tx["session"]] = me, entry["clock"], tx["token"]
    drawn = sorted(
        (tx["ended"], int(tx["entry"]["seq"]), tx["began"])
        for tx in paid
        if tx["entry"]["seq"] and tx["fate"] == "committed"
    )
    ends, most = (
        [0] + [each[0] for each in drawn],
        list(accumulate([0] + [each[1] for each in drawn], max)),
    )
    j.counts["drawn"] = len(drawn)
    if len({each[1] for each in drawn}) < len(drawn) or any(
        value <= most[bisect_left(ends, began) - 1] for _, value, began in drawn
    ):
        j.bad("sequence", "a value came twice, or out of order")
    worked = {tx["session"]: tx["began"] for tx in paid}
    for each in j.all["terminated"]:
        j.counts["terminated"] += 1
        for s in sessions.values():
            if (
                each["got"]
                and s["pid"] == each["pid"]
                and s["born"] < each["sent"]
                and worked.get(s["session"], 0) > each["got"] + 0.1
            ):
                j.bad("terminated-session-goes-on", f"{s} {each} until {worked[s['session']]}")
    for listing in j.all["listing"]:
        j.counts["listings"] += 1
        pids = set(listing["pids"])
        if len(pids) < len(listing["pids"]):
            j.bad("listed-twice", str(listing))
        for s in sessions.values():
            if (
                s["born"] < listing["sent"]
                and worked.get(s["session"], 0) > listing["got"]
                and s["pid"] not in pids
            ):
                j.bad(
                    "unlisted-session-goes-on",
                    f"{s} {listing['sent']:.3f}..{listing['got']:.3f} on {listing['host']}",
                )
    starts = sorted((moment(tx["entry"]["at"]), tx["token"]) for tx in j.order[1:])
    for box in j.all["outbox"]:
        mark = moment(box["mark"])
        due = {
            token
            for _, token in starts[
                bisect_left(starts, (mark - timedelta(milliseconds=300),)) : bisect_left(
                    starts, (mark,)
                )
            ]
        }
        for token in due ^ box["tokens"]:
            j.bad(
                "outbox-skips",
                (
                    f"mark {mark} on {box['host']} {box['sent']:.3f}..{box['got']:.3f} "
                    f"{j.txs[token].get('entry')} {brief(j.txs[token])}"
                ),
            )
    notifiers = [
        tx for tx in paid if tx["ops"][0]["kind"] == "notify" or tx["ops"][1]["kind"] == "notify"
    ]
    rank = {tx["token"]: i for i, tx in enumerate(notifiers)}
    for each in j.all["listener"]:
        heard = [rank.get(token, -9) for token, _ in each["heard"]]
        j.counts["notifications"] += len(heard)
        due = {
            i
            for i, tx in enumerate(notifiers)
            if each["since"] < tx["commit"]
            and tx["ended"] < each["until"]
            and tx["fate"] == "committed"
        }
        if -9 in heard or any(b != a + 1 for a, b in pairwise(heard)) or due - set(heard):
            jumps = [
                (a, b, brief(notifiers[a]), brief(notifiers[b]))
                for a, b in pairwise(heard)
                if b != a + 1
            ]
            j.bad(
                "notification",
                f"{each['host']} jumps {jumps[:1]} lacks {sorted(due - set(heard))[:5]}",
            )


def positions(j: Timeline) -> None:
    for each in j.all["position"]:
        j.counts["positions"] += 1
        j.counts["longest position, ms"] = max(
            j.counts["longest position, ms"], int(1000 * (each["got"] - each["sent"]))
        )
        if each["lsn"] <= j.lsns[j.low(each["sent"])] > 0:
            j.bad("position-behind", str(each))
        if each["got"] - each["sent"] > 5 + sum(
            f["end"] - f["start"] for f in j.faults(each["sent"], each["got"], 0)
        ):
            j.bad("position-waits", str(each))
    for each in j.all["second"]:
        at = bisect_left(j.lsns, each["lsn"], 1)
        if each["fed"] != [
            (tx["fed"]["commit"], tx["fed"]["changes"])
            for tx in j.order[at : at + len(each["fed"])]
        ]:
            j.bad("slots-differ", f"from {each['lsn']}")
