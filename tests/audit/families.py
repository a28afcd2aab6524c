"""Deletes and foreign keys.

A slot has at most one parent, which is named by the token that opened it. Others adopt a child for
it, or close it, which deletes its children too. A name is never used again, so a child that
outlives its parent is still there at the end.
"""

from collections import defaultdict
from collections.abc import Iterator

from history import Attempt, Ending, Violations, repeated


class Families:
    def __init__(self, writers: list[Attempt], known_by: dict[int, float], ending: Ending) -> None:
        self.known_by, self.ending = known_by, ending
        # These leave out the errands that found nothing to do, and keep those whose reply was lost.
        acted = [each for each in writers if each.parent != 0]
        self.openers = {each.token: each for each in acted if each.errand == "open"}
        self.adopters = {each.token: each for each in acted if each.errand == "adopt"}
        self.closers = [each for each in acted if each.errand == "close"]
        self.closed = {each.parent: each.token for each in self.closers if each.parent}
        self.living = {opener for _, opener in ending.parents}

    def commit_order(self) -> Iterator[tuple[int, int]]:
        """A parent is opened, then given its children, and then closed."""
        yield from self.closed.items()
        for child in self.adopters.values():
            if child.parent:
                yield child.parent, child.token
                if child.parent in self.closed:
                    yield child.token, self.closed[child.parent]

    def violations(self, attempts: list[Attempt]) -> Violations:
        for attempt in attempts:
            saw_one = attempt.errand in ("adopt", "close") and attempt.parent
            if saw_one and attempt.parent not in self.openers:
                yield "dirty", f"its parent never committed: {attempt}"
        yield from self.each_parent_is_deleted_once()
        yield from self.children_live_as_long_as_their_parents()
        yield from self.refusals_are_true(attempts)

    def each_parent_is_deleted_once(self) -> Violations:
        for opener in repeated(each.parent for each in self.closers if each.parent):
            yield "delete", f"parent {opener} was deleted twice"
        for opener in self.living & self.closed.keys():
            yield "delete", f"parent {opener} is there, though {self.closed[opener]} deleted it"
        for opener in self.living - self.openers.keys():
            yield "aborted-kept", f"parent {opener} never committed"
        unheard = [each.place for each in self.closers if each.parent is None]
        for token, attempt in self.openers.items():
            if attempt.parent and token not in self.living and token not in self.closed:
                if attempt.place in unheard:
                    unheard.remove(attempt.place)
                else:
                    yield "delete", f"parent {token} is gone, and nobody deleted it"

    def children_live_as_long_as_their_parents(self) -> Violations:
        children = {token: opener for token, opener in self.ending.children}
        for token, opener in children.items():
            if token not in self.adopters:
                yield "aborted-kept", f"child {token} never committed"
            if opener not in self.living:
                yield "foreign-key", f"child {token} has outlived parent {opener}"
        for token, child in self.adopters.items():
            if child.parent in self.living and token not in children:
                yield "foreign-key", f"child {token} is gone, and parent {child.parent} is not"

    def refusals_are_true(self, attempts: list[Attempt]) -> Violations:
        """An adopter read its parent, so only a delete that committed meanwhile can refuse it."""
        by_slot = defaultdict(list)
        for closer in self.closers:
            by_slot[closer.place].append(closer)
        for attempt in attempts:
            if attempt.error == "23503" and not any(
                each.commit_sent < attempt.ended and attempt.began < self.known_by[each.token]
                for each in by_slot[attempt.place]
            ):
                yield "foreign-key", f"nobody was deleting the parent of {attempt}"
