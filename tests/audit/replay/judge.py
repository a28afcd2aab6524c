"""Runs every check on a history, and prints the verdict."""

import gc
from collections import Counter

from . import errors, replies, rows, sessions
from .model import Record
from .timeline import Timeline

KNOWN = {"40001-for-a-passed-key"}
"""Kinds that are counted but fail no run. Each is in docs/known-issues.md."""


def judge(history: list[Record]) -> Timeline:
    gc.disable()
    j = Timeline(history)
    for step in (
        Timeline.arrange,
        rows.replay,
        rows.queues,
        replies.replies,
        errors.errors,
        sessions.sessions,
        sessions.positions,
    ):
        step(j)
    return j


def report(history: list[Record]) -> set[str]:
    j = judge(history)
    print(dict(j.counts), "\nfaults:", dict(Counter(f["kind"] for f in j.all["fault"])))
    for kind, texts in j.found.items():
        print(
            f"VIOLATED {kind}: {len(texts)}",
            *[text[:1100] for text in texts[: 2 * (kind not in KNOWN)]],
            sep="\n    ",
        )
    new = j.found.keys() - KNOWN
    print("FAILED" if new else "held, but for known issues" if j.found else "held")
    return new
