#!/usr/bin/env python3
"""Shows on one machine whether clients fall behind when the nodes' links are short of packets.

Each scene starts a cluster of its own, prints each second of its load, checks the books, and says
whether it holds. It needs root, iproute2, a C compiler, psql, eight quiet cores and 8 GB of memory.
$BATON is the program. The exit status is 1 if a scene fails, and 2 if one could not be judged.
"""

import argparse
import os
import signal
import sys
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from rig import HERE, Failure, Load, Rig, Shape

# With less of our cores idle, a long wait may be this machine's own.
LEAST_IDLE = 0.15


class Verdict(NamedTuple):
    holds: bool
    saw: str
    load: Load


@dataclass
class Scene:
    play: Callable[[Rig], Verdict]
    shape: Shape = Shape()


def p99_within(limit_ms: float, load: Load) -> Verdict:
    return Verdict(load.worst_p99 < limit_ms, f"the worst p99 is {load.worst_p99:.0f} ms", load)


def steady(rig: Rig) -> Verdict:
    """With no fault, packets stand in no queue, and the usual p99 is under 500 ms."""
    rig.ceiling()
    load = rig.load(20, "--rate 1450", skip=5)
    saw = f"the usual p99 is {load.usual_p99:.0f} ms, and a packet waits {load.queued_ms:.1f} ms"
    return Verdict(load.usual_p99 < 500 and load.queued_ms < 3, saw, load)


def slow_link(rig: Rig) -> Verdict:
    """One node's link carries 30% fewer packets, and no backlog builds."""
    rig.ceiling()
    events = {3.0: lambda: rig.tell_network("cap", "node3", rig.shape.packets * 0.7)}
    return p99_within(2000, rig.load(25, "--rate 1300", skip=15, events=events))


def distant_node(rig: Rig) -> Verdict:
    """All that one node sends takes 40 ms longer, which only moving its work can mend."""
    rig.ceiling()
    events = {3.0: lambda: rig.tell_network("delay", "node3", 41_000)}
    return p99_within(2000, rig.load(25, "--rate 1500", skip=15, events=events))


def surge(rig: Rig) -> Verdict:
    """The load rises by half for 5 s, and its backlog is gone 2 s later."""
    rig.ceiling()
    return p99_within(1800, rig.load(20, "--rate 1300 --surge 1950 --surge-at 5", skip=12))


def weather(rig: Rig, clients: int, peak: int) -> Verdict:
    rig.ceiling()
    options = f"--rate 1450 --surge {peak} --surge-at 3 --surge-for 3 --timeout-ms 1000"
    load = rig.load(26, options, skip=21, connections=clients)
    saw = f"it serves {load.rate:.0f} a second, with a p99 of {load.worst_p99:.0f} ms"
    return Verdict(load.rate > 1300 and load.worst_p99 < 2000, saw, load)


def storm(rig: Rig) -> Verdict:
    """2,400 clients with 1 s deadlines triple the load for 3 s, and all is well 15 s later."""
    return weather(rig, clients=2400, peak=4400)


def great_storm(rig: Rig) -> Verdict:
    """The same with 4,000 clients and six times the load."""
    return weather(rig, clients=4000, peak=9000)


def first_calls(rig: Rig) -> Verdict:
    """3,000 clients begin to call a function that locks hot rows, and none waits over 5 s."""
    load = rig.load(16, "--rate 2000 --payment function", skip=0, connections=3000)
    return Verdict(load.longest < 5000, f"the longest wait is {load.longest:.0f} ms", load)


def one_reply(rig: Rig) -> Verdict:
    """A payment and the `baton_next_xact_id()` behind it are answered in one packet."""
    load = rig.load(5, "--rate 100 --mix pay=1", skip=1, connections=4)
    sent = load.sent["clients"]
    each = (sent.packets - sent.without_data) / load.transactions
    return Verdict(each < 1.5, f"a payment's reply takes {each:.2f} packets", load)


def few_questions(rig: Rig) -> Verdict:
    """Among nine nodes that are 4 ms apart, a commit costs at most six packets to peers."""
    few, many = (
        rig.load(8, f"--rate {rate} --mix move=1 --skew 3", skip=2, connections=3, nodes=["node1"])
        for rate in (40, 120)
    )
    if many.transactions < 2 * few.transactions:
        raise Failure("the clients could not keep the higher rate")
    more = many.sent["peers"].plus(few.sent["peers"], -1)
    each = (more.packets - more.without_data) / (many.transactions - few.transactions)
    return Verdict(each <= 6, f"each further commit sends {each:.1f} packets to peers", many)


SCENES = {
    "steady": Scene(steady),
    "slow-link": Scene(slow_link),
    "distant-node": Scene(distant_node, Shape(packets=0)),
    "surge": Scene(surge),
    "storm": Scene(storm),
    "great-storm": Scene(great_storm),
    "first-calls": Scene(
        first_calls,
        Shape(
            block_servers=0, accounts=300_000, history=0, cache="512MiB", packets=0, delay_us=2500
        ),
    ),
    "one-reply": Scene(one_reply, Shape(nodes=1, block_servers=0, accounts=10_000, packets=0)),
    "few-questions": Scene(
        few_questions, Shape(nodes=9, block_servers=0, accounts=10_000, packets=0, delay_us=2000)
    ),
}


def judge(scene: Scene, baton: str, uses_proxy: bool) -> tuple[bool, str]:
    with Rig(baton, scene.shape, uses_proxy) as rig:
        holds, saw, load = scene.play(rig)
        if rig.has_collapsed:
            return False, f"{saw}, and the load did not end"
        if not rig.books_are_correct():
            return False, f"{saw}, and the books are wrong"
    if not holds and load.idle_share < LEAST_IDLE:
        raise Failure(f"the cores were full, and {saw}")
    return holds, saw


def main() -> int:
    scenes = "\n".join(f"{name:14} {scene.play.__doc__}" for name, scene in SCENES.items())
    parser = argparse.ArgumentParser(
        description=__doc__, epilog=scenes, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenes", nargs="+", choices=SCENES, metavar="SCENE")
    parser.add_argument("--proxy", action="store_true", help="connect through baton proxy")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if len(os.sched_getaffinity(0)) < 3:
        parser.error("it can't run on fewer than three cores")
    if not options.inside:
        again = [sys.executable, "-Bu", *sys.argv, "--inside"]
        os.execvp("unshare", ["unshare", "--net", "--mount", *again])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    baton = os.environ.get("BATON", str(HERE / "../../target/release/baton"))
    status = 0
    for name in options.scenes:
        try:
            holds, saw = judge(SCENES[name], baton, options.proxy)
        except Failure as failure:
            print(f"{name} is not judged: {failure}")
            return 2
        print(f"{name} {'holds' if holds else 'FAILS'}: {saw}")
        status |= not holds
    return status


if __name__ == "__main__":
    sys.exit(main())
