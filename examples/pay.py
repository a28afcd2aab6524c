"""Pays exactly once, whichever node dies or freezes meanwhile. See README.md."""

import os
import socket
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

import psycopg
from psycopg.rows import TupleRow

DEADLINE_SECONDS = 2
TRIES = 50


@contextmanager
def session() -> Iterator[psycopg.Connection[TupleRow]]:
    """A connection to any node that answers, which is cut if its work takes too long."""
    url = f"postgresql://{os.environ['BATON_HOSTS']}/baton?load_balance_hosts=random"
    with (
        psycopg.connect(url, autocommit=True, connect_timeout=DEADLINE_SECONDS) as db,
        socket.socket(fileno=os.dup(db.fileno())) as line,
    ):
        # A frozen node's kernel still answers keepalives, so only a deadline notices it.
        watchdog = threading.Timer(DEADLINE_SECONDS, line.shutdown, [socket.SHUT_RDWR])
        watchdog.start()
        try:
            yield db
        finally:
            # Otherwise psycopg would send ROLLBACK, and wait for its answer with no deadline.
            db.close()
            watchdog.cancel()


def pause_or_raise(error: psycopg.OperationalError) -> None:
    """A lost connection has no code. Any code but these is the application's own problem."""
    if error.sqlstate not in (None, "40001", "40P01", "57P01", "57P03"):
        raise error
    print(f"trying again after: {error}", file=sys.stderr)
    time.sleep(0.1)


def has_committed(xid: str) -> bool:
    """Any node knows. After "aborted", the commit can never happen, even if its node wakes."""
    for _ in range(TRIES):
        try:
            with session() as db:
                [(outcome,)] = db.execute("SELECT baton_outcome(%s::xid8)", [xid]).fetchall()
            print(f"looked up {xid}: {outcome}")
            return bool(outcome == "committed")
        except psycopg.OperationalError as error:
            pause_or_raise(error)
    raise RuntimeError(f"the outcome is unknown: ask baton_outcome('{xid}') later")


def pay(payer: int, payee: int, amount: int) -> None:
    for _ in range(TRIES):
        xid = None
        try:
            with session() as db:
                db.execute("BEGIN")
                db.execute("INSERT INTO payments VALUES (%s, %s, %s)", [payer, payee, amount])
                change = "UPDATE wallets SET balance = balance + %s WHERE id = %s"
                db.execute(change, [-amount, payer])
                db.execute(change, [amount, payee])
                [(xid,)] = db.execute("SELECT pg_current_xact_id()::text").fetchall()
                db.execute("COMMIT")
            return
        except psycopg.OperationalError as error:
            pause_or_raise(error)
        # Without an ID, no commit was sent.
        if xid is not None and has_committed(xid):
            return
    raise RuntimeError("nothing was paid")


if __name__ == "__main__":
    pay(*map(int, sys.argv[1:]))
    print("paid")
