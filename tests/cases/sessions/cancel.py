"""Cancels a statement 0.2 s after its start. Exits with 3 if the meter ends it instead."""

import os
import sys
import threading
import time

import psycopg

# Together they take far longer than the second that one row may have.
MATCHES = ", ".join(["repeat('a', 100000) LIKE '%' || repeat('a_', n) || 'b%'"] * 500)

work = "pg_sleep(5)" if os.environ.get("CONTROL") else MATCHES
with psycopg.connect(port=sys.argv[1], autocommit=True) as session:
    # Parsing and planning do heed a cancel, and can take 0.2 s on busy cores.
    statement = f"SELECT {work} FROM generate_series(200, $1::int) n"
    session.execute(f"PREPARE work AS {statement}")
    session.execute("EXECUTE work(0)")
    threading.Timer(0.2, session.cancel).start()
    start = time.monotonic()
    try:
        session.execute("EXECUTE work(200)")
        state = None
    except psycopg.Error as error:
        state = error.sqlstate
    print(f"it ended with {state} after {time.monotonic() - start:.2f} s")
if state in ("54000", "53000"):
    print("the cancel was not heeded")
    sys.exit(3)
sys.exit(0 if state == "57014" else 2)
