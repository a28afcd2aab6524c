"""A check for each promise in docs/guarantees.md that a client can observe."""

import bisect
import math
from collections import Counter, defaultdict

import order
from families import Families
from history import FIRST_CACHED, Attempt, Fault, History, Row, Violations, repeated
from wire import LOST

LONGEST_WAIT = 5.0
TIME_TO_FENCE = 1.5
"""A minority ends its lives after about 0.9 s."""
RETRYABLE = {"", "40001", "40P01", "57P01", LOST}
KINDS_OF_WORK = ["claim", "held", "lock", "open", "close", "adopt", "sit", "publish", "migration"]
KINDS_OF_WORK += ["ordered", "cached", "ticket", "txid", "cancel"]
CANCELLED = "57014"


class Audit:
    """A history, and what follows from it. The tables at the end say who committed."""

    def __init__(self, history: History) -> None:
        self.history = history
        self.ending = history.endings[0]
        self.by_token = {attempt.token: attempt for attempt in history.attempts}
        self.kept: dict[int, list[list[int]]] = defaultdict(list)
        for _, token, account, amount in self.ending.entries:
            self.kept[token].append([account, amount])
        self.claims = {token: name for name, token in self.ending.claims}
        self.committed = self.kept.keys() | self.claims.keys()
        # An attempt that neither writes nor fails leaves its promised ID to the session's next.
        self.by_xid = {attempt.xid: attempt for attempt in history.attempts if attempt.xid}
        self.known_by = {
            attempt.token: attempt.ended if attempt.fate == "committed" else math.inf
            for attempt in history.attempts
            if attempt.token in self.committed
        }
        for question in history.questions:
            token = self.by_xid[question.xid].token
            if question.answer == "committed" and token in self.known_by:
                self.known_by[token] = min(self.known_by[token], question.received)
        self.versions: order.Versions = {}
        self.writers = [attempt for attempt in history.attempts if attempt.token in self.committed]
        self.families = Families(self.writers, self.known_by, self.ending)

    def violations(self) -> Violations:
        yield from self.commits_are_kept_whole()
        yield from self.nodes_and_indexes_agree()
        yield from self.each_version_has_one_committed_writer()
        yield from self.no_update_is_lost()
        yield from self.statements_are_consistent()
        pairs = self.families.commit_order()
        yield from order.violations(self.history.attempts, self.known_by, self.versions, pairs)
        yield from self.locks_exclude()
        yield from self.serializable_sees_no_phantom()
        yield from self.families.violations(self.history.attempts)
        yield from self.ids_are_unique()
        yield from self.outcomes_are_true()
        yield from self.unique_indexes_hold()
        yield from self.sequences_never_repeat()
        yield from self.ordered_values_rise()
        yield from self.errors_are_of_the_stated_forms()
        yield from self.minorities_confirm_nothing()
        yield from self.survivors_keep_committing()
        done = self.work_done()
        yield from (("vacuous", f"no {kind} committed") for kind in KINDS_OF_WORK if not done[kind])

    def work_done(self) -> Counter[str]:
        done = Counter[str](each.errand for each in self.writers if each.parent != 0)
        done["claim"], done["sit"] = len(self.claims), len(self.ending.seats)
        done["held"] = sum(bool(each.held) for each in self.writers)
        done["lock"] = sum(len(periods) for periods in self.locked_periods().values())
        done["migration"] = sum(not each.error for each in self.history.migrations)
        done.update("ordered" if n < FIRST_CACHED else "cached" for n, *_ in self.ending.entries)
        done["ticket"] = sum(len(each.tickets) for each in self.history.attempts)
        done["txid"] = sum(bool(each.txid) for each in self.writers)
        done["cancel"] = sum(each.error == CANCELLED for each in self.history.attempts)
        del done[""]
        return done

    def commits_are_kept_whole(self) -> Violations:
        for attempt in self.history.attempts:
            if attempt.token in self.committed:
                if attempt.fate == "aborted" or attempt.errand == "fail":
                    yield "aborted-kept", f"{attempt}"
                kept = sorted(self.kept.get(attempt.token, [])), self.claims.get(attempt.token)
                if kept != (attempt.legs, attempt.claim):
                    yield "partial", f"{kept} is kept of {attempt}"
            elif attempt.fate == "committed" and attempt.writes:
                yield "lost-commit", f"{attempt}"
        for token in self.committed - self.by_token.keys():
            yield "aborted-kept", f"nobody sent {token}"

    def nodes_and_indexes_agree(self) -> Violations:
        for table in ("accounts", "claims", "entries", "parents", "children", "seats"):
            first, *others = (sorted(getattr(ending, table)) for ending in self.history.endings)
            for ending, rows in zip(self.history.endings[1:], others, strict=True):
                if rows != first:
                    yield "disagreement", f"{table} on {ending.node} and {self.ending.node}"

    def each_version_has_one_committed_writer(self) -> Violations:
        """Also fills in `versions`."""
        balances: dict[tuple[int, int], int] = {}

        def made(account: int, version: int, token: int, seen_by: object) -> Violations:
            if version == 0 and token == 0:
                return
            if all(leg[0] != account for leg in self.kept.get(token, [])):
                yield "dirty", f"{token}'s write of {account} was seen by {seen_by}"
            elif self.versions.setdefault((account, version), token) != token:
                yield "lost-update", f"two commits made version {version} of {account}: {seen_by}"

        def seen(row: Row, seen_by: object) -> Violations:
            account, version, balance, writer, previous = row
            yield from made(account, version, writer, seen_by)
            yield from made(account, max(0, version - 1), previous, seen_by)
            if balances.setdefault((account, version), balance) != balance:
                yield "lost-update", f"version {version} of {account} has two balances: {seen_by}"

        for row in self.ending.accounts:
            yield from seen(row, "the last read")
        for attempt in self.history.attempts:
            for rows in (attempt.held, *(read.rows for read in attempt.reads)):
                for row in rows:
                    yield from seen(row, attempt)
            for row in attempt.wrote:
                if attempt.token in self.committed:
                    yield from seen(row, attempt)
                else:
                    yield from made(row[0], row[1] - 1, row[4], attempt)

    def no_update_is_lost(self) -> Violations:
        amounts = defaultdict(list)
        for _, _, account, amount in self.ending.entries:
            amounts[account].append(amount)
        for account, version, balance, *_ in self.ending.accounts:
            paid = amounts.pop(account, [])
            if (version, balance) != (len(paid), sum(paid)):
                yield (
                    "lost-update",
                    f"{account} ends at {version, balance}, from {len(paid)} entries",
                )
        for account in amounts:
            yield "lost-update", f"{account} is gone"

    def statements_are_consistent(self) -> Violations:
        for attempt in self.history.attempts:
            for read in attempt.reads:
                if read.total or len(read.rows) != read.wanted:
                    yield "torn-read", f"{attempt}"
                elif read.entries is not None and read.entries != read.rows[0][1]:
                    yield "index", f"{attempt}"
            if attempt.fate == "committed" and len(attempt.wrote) != len(attempt.legs):
                yield "partial", f"an update missed its row in {attempt}"

    def locked_periods(self) -> dict[str, list[tuple[float, float, bool, int]]]:
        """When each lock was surely held. An aborted transaction may have lost its locks early."""
        periods = defaultdict(list)
        for attempt in self.writers:
            for lock in attempt.locks:
                if lock.granted < attempt.commit_sent:
                    period = lock.granted, attempt.commit_sent, lock.exclusive, attempt.token
                    periods[lock.name].append(period)
        return periods

    def locks_exclude(self) -> Violations:
        for name, periods in self.locked_periods().items():
            last_holder = last_owner = (0.0, 0)
            for start, end, exclusive, token in sorted(periods):
                until, rival = last_holder if exclusive else last_owner
                if start < until:
                    yield "lock", f"{rival} and {token} both had {name} at {start}"
                last_holder = max(last_holder, (end, token))
                if exclusive:
                    last_owner = max(last_owner, (end, token))

    def serializable_sees_no_phantom(self) -> Violations:
        """Whoever finds a room empty sits down in it, and no index forbids a second."""
        for room in repeated(room for room, _ in self.ending.seats):
            yield "phantom", f"two found room {room} empty"
        taken = {room for room, _ in self.ending.seats}
        sitters = {(each.place, each.token) for each in self.writers if each.errand == "sit"}
        for room, token in self.ending.seats:
            if (room, token) not in sitters:
                yield "aborted-kept", f"{token} sits in room {room}"
        for room, token in sitters:
            if room not in taken:
                yield "partial", f"room {room} is empty after {token}"

    def ids_are_unique(self) -> Violations:
        for attempt in self.history.attempts:
            if not attempt.xid:
                continue
            if attempt.promised_id not in (None, attempt.xid):
                yield "id", f"it got another ID than was promised: {attempt}"
            last = self.by_xid[attempt.xid]
            was_used = attempt.current_id or attempt.wrote or attempt.fate == "committed"
            if last is not attempt and (was_used or last.session != attempt.session):
                yield "id", f"{attempt} and {last}"

    def outcomes_are_true(self) -> Violations:
        decided_by: dict[int, float] = {}
        for question in sorted(self.history.questions, key=lambda question: question.received):
            attempt = self.by_xid[question.xid]
            truth = "committed" if attempt.token in self.committed else "aborted"
            if question.answer == truth:
                decided_by.setdefault(question.xid, question.received)
                if truth == "committed" and question.received < attempt.commit_sent:
                    yield "outcome", f"{question} came before the commit of {attempt}"
            elif question.answer == "in progress" and not question.final:
                decided = decided_by.get(question.xid, math.inf)
                if question.sent > min(decided, self.known_by.get(attempt.token, math.inf)):
                    yield "outcome", f"{question} came after the end of {attempt}"
            elif not question.error:
                yield "outcome", f"{question}, but it {truth}: {attempt}"
        for attempt in self.history.attempts:
            if attempt.fate == "unknown" and attempt.xid and attempt.xid not in decided_by:
                yield "no-outcome", f"{attempt}"

    def unique_indexes_hold(self) -> Violations:
        for name in repeated(name for name, _ in self.ending.claims):
            yield "unique", f"{name} is there twice"
        taken = {name: self.by_token.get(token) for name, token in self.ending.claims}
        for attempt in self.history.attempts:
            if attempt.error == "23505" and attempt.claim is not None:
                winner = taken.get(attempt.claim)
                if not winner or winner.commit_sent > attempt.ended:
                    yield "unique", f"no commit had taken the name of {attempt}"

    def sequences_never_repeat(self) -> Violations:
        attempts = self.history.attempts
        holders = {(serial, attempt.token) for attempt in attempts for serial in attempt.serials}
        holders |= {(serial, token) for serial, token, *_ in self.ending.entries}
        for serial in repeated(serial for serial, _ in holders):
            yield "sequence", f"serial {serial} was drawn twice"
        for ticket in repeated(ticket for each in attempts for ticket in each.tickets):
            yield "sequence", f"ticket {ticket} was drawn twice"
        for txid in repeated(each.txid for each in attempts if each.txid):
            yield "id", f"txid {txid} was given twice"

    def ordered_values_rise(self) -> Violations:
        attempts = self.history.attempts
        serials = [(each, [n for n in each.serials if n < FIRST_CACHED]) for each in attempts]
        yield from out_of_order("sequence-order", serials)
        yield from out_of_order("sequence-order", [(each, each.tickets) for each in attempts])
        yield from out_of_order("txid-order", [(a, [a.txid]) for a in attempts if a.txid])

    def errors_are_of_the_stated_forms(self) -> Violations:
        for attempt in self.history.attempts:
            earned = {"adopt": "23503", "fail": "22012"}.get(attempt.errand)
            if attempt.claim is not None:
                earned = "23505"
            if attempt.cancelled and attempt.error == CANCELLED:
                continue
            if attempt.error not in RETRYABLE and attempt.error != earned:
                yield "error", f"{attempt}"
        for calls in (self.history.questions, self.history.migrations):
            yield from (("error", f"{call}") for call in calls if call.error not in RETRYABLE)
        yield from (("error", f"{r}") for r in self.history.refusals if r.error != "57P03")

    def minorities_confirm_nothing(self) -> Violations:
        for fault in self.history.faults:
            if fault.kind == "minority":
                for attempt in self.history.attempts:
                    during = fault.start + TIME_TO_FENCE < attempt.began < attempt.ended < fault.end
                    served = attempt.fate == "committed" or attempt.reads or attempt.wrote
                    if during and served and attempt.node in fault.nodes:
                        yield "minority", f"{attempt} during {fault}"

    def survivors_keep_committing(self) -> Violations:
        """No reply is late, and no node stops committing, outside the faults that excuse it."""
        by_node: dict[str, list[Attempt]] = {ending.node: [] for ending in self.history.endings}
        for attempt in self.history.attempts:
            by_node[attempt.node].append(attempt)
        first = min(attempt.began for attempt in self.history.attempts)
        last = max(attempt.began for attempt in self.history.attempts)
        for node, attempts in by_node.items():
            excuses = [f for f in self.history.faults if f.kind == "outage" or node in f.nodes]
            for attempt in attempts:
                unexcused = longest_outside(attempt.began, attempt.ended, excuses)
                if min(attempt.longest_wait, unexcused) > LONGEST_WAIT:
                    yield "stall", f"{attempt}"
            commits = sorted(a.ended for a in attempts if a.writes and a.fate == "committed")
            moments = [first, *commits[: bisect.bisect(commits, last)], last]
            for start, end in zip(moments, moments[1:], strict=False):
                if longest_outside(start, end, excuses) > LONGEST_WAIT:
                    yield "stall", f"{node} committed nothing from {start} to {end}"


def out_of_order(kind: str, draws: list[tuple[Attempt, list[int]]]) -> Violations:
    """Values must rise within an attempt, and from one that is over to one that then begins."""
    for attempt, values in draws:
        if values != sorted(values):
            yield kind, f"{values} fall within {attempt}"
    drawn = [(value, attempt) for attempt, values in draws for value in values]
    latest: tuple[int, Attempt] | None = None
    for value, attempt in sorted(drawn, key=lambda each: each[0]):
        if latest and attempt.ended < latest[1].began:
            yield kind, f"{value} of {attempt} was drawn before {latest[0]} of {latest[1]}"
        if not latest or attempt.began > latest[1].began:
            latest = value, attempt


def longest_outside(start: float, end: float, faults: list[Fault]) -> float:
    """The longest part of a period that none of the faults, in order of their starts, covers."""
    longest = 0.0
    for fault in faults:
        if fault.start < end and start < fault.end:
            longest, start = max(longest, fault.start - start), fault.end
    return max(longest, end - start)
