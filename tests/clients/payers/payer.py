"""Pays through psycopg's pool on its default settings, as paying.py describes."""

import itertools
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

from psycopg.errors import SerializationFailure
from psycopg_pool import ConnectionPool

ENTER = "INSERT INTO ledger VALUES ('psycopg', %s, %s)"
CREDIT = "UPDATE wallets SET balance = balance + 1 WHERE id = %s %% 100"

invoices = itertools.count()
is_over = threading.Event()


def pay(pool: ConnectionPool, invoice: int) -> None:
    shape = invoice % 3
    try:
        with pool.connection() as db:
            db.autocommit = shape < 2
            with db.pipeline() if shape == 1 else nullcontext():
                if shape > 0:
                    db.execute(CREDIT, [invoice])
                db.execute(ENTER, [invoice, min(shape, 1)])
    except SerializationFailure:
        if shape < 2:
            raise
        pay(pool, invoice)


def work(pool: ConnectionPool) -> None:
    while not is_over.wait(0.005):
        invoice, began = next(invoices), time.monotonic()
        pay(pool, invoice)
        os.write(1, f"{invoice} {(time.monotonic() - began) * 1000:.0f}\n".encode())


if __name__ == "__main__":
    with ConnectionPool() as pool, ThreadPoolExecutor() as threads:
        workers = [threads.submit(work, pool) for _ in range(4)]
        sys.stdin.read()
        is_over.set()
        for worker in workers:
            worker.result()
