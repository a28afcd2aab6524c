#!/usr/bin/env python3
"""Checks a recorded history against the promises. Exits 0 only if it finds no violation."""

import argparse
import gc
import json
from collections import Counter
from pathlib import Path

from history import Fault, load
from promises import Audit

EXAMPLES = 3
"""How many violations of each kind are shown."""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="the folder that record.py wrote")
    parser.add_argument("--faults", type=Path, help="a JSON list of the faults; see the README")
    options = parser.parse_args()
    gc.disable()  # Millions of records, and no garbage among them.
    history = load(options.history)
    if options.faults:
        faults = (Fault(**fault) for fault in json.loads(options.faults.read_text()))
        history.faults = sorted(faults, key=lambda fault: fault.start)

    audit = Audit(history)
    fates = Counter(f"{attempt.fate} {attempt.error}".strip() for attempt in history.attempts)
    unknown = [each.token for each in history.attempts if each.fate == "unknown" and each.writes]
    print(f"{len(history.attempts)} transactions: {dict(fates)}")
    print(f"{len(audit.committed)} writers committed, among them {dict(audit.work_done())}")
    print(f"{len(unknown)} writers in doubt, {len(audit.committed & set(unknown))} committed")
    print(f"{len(history.questions)} look-ups, {len(history.refusals)} refused log-ins")
    found: Counter[str] = Counter()
    for kind, evidence in audit.violations():
        found[kind] += 1
        if found[kind] <= EXAMPLES:
            print(f"{kind}: {evidence}")
    print(f"violations: {dict(found) or 'none'}")
    raise SystemExit(bool(found))


if __name__ == "__main__":
    main()
