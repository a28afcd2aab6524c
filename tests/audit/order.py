"""Isolation and freshness: every snapshot and commit must fit one order that respects the clocks.

An event has an earliest and a latest time, taken from when its client sent and heard. The versions
that clients saw say which events precede which. A cycle breaks isolation, and a path from an event
to one that was over before the first began is a stale read.
"""

from collections import defaultdict
from collections.abc import Iterable

from history import READ_COMMITTED, SERIALIZABLE, Attempt, Violations

Versions = dict[tuple[int, int], int]
"""The token that wrote each account and version."""


class Events:
    def __init__(self) -> None:
        self.names: list[tuple[str, int]] = []
        self.earliest: list[float] = []
        self.latest: list[float] = []
        self.after: dict[int, list[int]] = defaultdict(list)

    def add(self, kind: str, token: int, earliest: float, latest: float) -> int:
        self.names.append((kind, token))
        self.earliest.append(earliest)
        self.latest.append(latest)
        return len(self.names) - 1

    def precedes(self, first: int | None, second: int | None) -> None:
        if first is not None and second is not None and first != second:
            self.after[first].append(second)

    def violations(self) -> Violations:
        waiting = [0] * len(self.names)
        for followers in self.after.values():
            for event in followers:
                waiting[event] += 1
        ready = [event for event, count in enumerate(waiting) if not count]
        held_by: dict[int, int] = {}
        while ready:
            event = ready.pop()
            if self.earliest[event] > self.latest[event]:
                cause = self.names[held_by.get(event, event)]
                yield "stale", f"{self.names[event]} was over before {cause} began, but follows it"
                self.earliest[event] = self.latest[event]
            for follower in self.after[event]:
                if self.earliest[event] > self.earliest[follower]:
                    self.earliest[follower] = self.earliest[event]
                    held_by[follower] = held_by.get(event, event)
                waiting[follower] -= 1
                if not waiting[follower]:
                    ready.append(follower)
        if stuck := [event for event, count in enumerate(waiting) if count]:
            yield "isolation", f"each follows the next, in a circle: {self.cycle(stuck)}"

    def cycle(self, stuck: list[int]) -> list[tuple[str, int]]:
        before = {follower: event for event in stuck for follower in self.after[event]}
        path: dict[int, int] = {}
        event = stuck[0]
        while event not in path:
            path[event] = len(path)
            event = before[event]
        return [self.names[each] for each in list(path)[path[event] :]]


def violations(
    attempts: list[Attempt],
    known_by: dict[int, float],
    versions: Versions,
    pairs: Iterable[tuple[int, int]],
) -> Violations:
    """`known_by` has each committed writer, with the time when a client first heard so. In each of
    the `pairs` of tokens, the first must have committed first.
    """
    events = Events()
    commits = {
        each.token: events.add("commit", each.token, each.commit_sent, known_by[each.token])
        for each in attempts
        if each.token in known_by
    }
    makers = {version: commits.get(token) for version, token in versions.items()}
    for (account, version), commit in makers.items():
        events.precedes(makers.get((account, version - 1)), commit)

    for first, second in pairs:
        events.precedes(commits.get(first), commits.get(second))

    def saw(event: int, account: int, version: int) -> None:
        events.precedes(makers.get((account, version)), event)
        events.precedes(event, makers.get((account, version + 1)))

    for attempt in attempts:
        token, commit = attempt.token, commits.get(attempt.token)
        reads = [read for read in attempt.reads if read.rows]
        one_snapshot = attempt.level != READ_COMMITTED
        snapshot = None
        for read in reads:
            if not one_snapshot:
                snapshot = events.add("statement", token, read.sent, read.received)
            elif snapshot is None:
                snapshot = events.add("snapshot", token, attempt.began, read.received)
            events.precedes(snapshot, commit)
            for account, version, *_ in read.rows:
                saw(snapshot, account, version)
                if attempt.level == SERIALIZABLE and commit is not None:
                    saw(commit, account, version)
        replaced = [(account, version - 1) for account, version, *_ in attempt.wrote]
        held = [(account, version) for account, version, *_ in attempt.held]
        if commit is not None:
            # What it locked was still the newest version when it committed.
            for account, version in held:
                saw(commit, account, version)
        if one_snapshot and commit is not None:
            # What it overwrote or locked was in its snapshot.
            if snapshot is None:
                snapshot = events.add("snapshot", token, attempt.began, attempt.ended)
            for account, version in replaced + held:
                saw(snapshot, account, version)
        elif commit is None:
            # Even a doomed write must not build on a version that was replaced before it began.
            for account, version in replaced + held:
                saw(events.add("write", token, attempt.began, attempt.ended), account, version)
    yield from events.violations()
