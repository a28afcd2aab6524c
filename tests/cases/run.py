"""Runs the cases of open bugs, each of which is expected to fail. See README.md."""

import argparse
import os
import queue
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
FIRST_PORT, PORTS_PER_CASE = 7150, 20
LONGEST_SECONDS = 280
HOLDS, BROKEN = 0, 1
# A bug that depends on timing need not show each time.
TRIES = 3


@dataclass(frozen=True)
class Case:
    name: str
    bug: str
    verdict: str


def open_cases() -> list[Case]:
    lines = (HERE / "open.txt").read_text().splitlines()
    return [Case(*line.split(maxsplit=2)) for line in lines]


def run(case: Case, port: int) -> tuple[int | None, str]:
    """Its exit status, unless it ran out of time, and all that it printed."""
    path = HERE / case.name
    command = [HERE / "run-sql", path] if path.suffix == ".sql" else [path]
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryFile() as output:
        # Under root, PostgreSQL runs as another user.
        os.chmod(folder, 0o711)
        process = subprocess.Popen(
            command,
            env=os.environ | {"PORT": str(port), "TMPDIR": folder},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
        with suppress(subprocess.TimeoutExpired):
            process.wait(LONGEST_SECONDS)
        status = process.returncode
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        output.seek(0)
        return status, output.read().decode(errors="replace")


def judge(case: Case, status: int | None, output: str) -> tuple[bool, str]:
    """Whether it went as expected, and how it went."""
    if status == BROKEN and case.verdict in output:
        return True, "fails as expected"
    if status == HOLDS:
        return False, f"PASSES: remove it, and close journal/bugs/{case.bug}.md"
    return False, f"FAILS FOR ANOTHER REASON, with status {status}:\n{output[-4000:]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the default is all")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)) // 4 + 1)
    options = parser.parse_args()
    listed = {case.name: case for case in open_cases()}
    if unknown := set(options.names) - set(listed):
        parser.error(f"open.txt doesn't list {', '.join(sorted(unknown))}")
    names = options.names or list(listed)
    ports: queue.Queue[int] = queue.Queue()
    for job in range(options.jobs):
        ports.put(FIRST_PORT + job * PORTS_PER_CASE)

    def check(name: str) -> bool:
        port = ports.get()
        try:
            for _ in range(TRIES):
                status, output = run(listed[name], port)
                if status != HOLDS:
                    break
            is_expected, words = judge(listed[name], status, output)
        finally:
            ports.put(port)
        print(f"{name} {words}", flush=True)
        return is_expected

    with ThreadPoolExecutor(options.jobs) as pool:
        expected = sum(pool.map(check, names))
    print(f"{expected} of {len(names)} cases of open bugs went as expected")
    sys.exit(expected != len(names))


if __name__ == "__main__":
    main()
