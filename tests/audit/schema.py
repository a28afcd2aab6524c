"""The tables, and the statements that run on them.

Each write of an account raises its version and signs it, so a row that a client sees names the
transaction that made it, and the one before.
"""

from history import FIRST_CACHED, Errand

ACCOUNTS = 40_000
PUBLISHED = ACCOUNTS
"""One more account. Whoever pays it also replaces a view with a copy of the new row, so a read of
the view is judged like a read of the account."""
COLUMNS = "id, version, balance, writer, previous"
PUBLISH = (
    f"CREATE OR REPLACE VIEW audit_published ({COLUMNS}) AS"
    " SELECT {}::int, {}::int, {}::int, {}::bigint, {}::bigint"
)

LEDGERS = ["audit_entries", "audit_slips"]
"""A transfer's entries go into either. Keys of the first are in time order, so all nodes insert
into one leaf. Those of the second are cached, so each node has leaves of its own."""

TABLES = [
    "CREATE TABLE audit_accounts (id int PRIMARY KEY, version bigint, balance bigint,"
    " writer bigint, previous bigint, padding text)",
    "INSERT INTO audit_accounts SELECT i, 0, 0, 0, 0, repeat('x', 200)"
    f" FROM generate_series(0, {PUBLISHED}) i",
    *(
        f"CREATE TABLE {ledger} (serial bigserial PRIMARY KEY, token bigint, account int,"
        " amount bigint, UNIQUE (token, account))"
        for ledger in LEDGERS
    ),
    *(f"CREATE INDEX {ledger}_even ON {ledger} (account)" for ledger in LEDGERS),
    f"ALTER SEQUENCE audit_slips_serial_seq CACHE 1000 RESTART WITH {FIRST_CACHED}",
    "CREATE TABLE audit_claims (token bigint PRIMARY KEY, name bigint UNIQUE)",
    "CREATE SEQUENCE audit_tickets CACHE 1",
    "CREATE TABLE audit_parents (slot int PRIMARY KEY, opener bigint UNIQUE)",
    "CREATE TABLE audit_children (token bigint PRIMARY KEY,"
    " opener bigint REFERENCES audit_parents (opener) ON DELETE CASCADE)",
    "CREATE INDEX ON audit_children (opener)",
    "CREATE TABLE audit_seats (token bigint PRIMARY KEY, room bigint)",
    "CREATE INDEX ON audit_seats (room)",
    "CREATE TABLE audit_gate (id int PRIMARY KEY)",
    PUBLISH.format(PUBLISHED, 0, 0, 0, 0),
]


def rebuild(ledger: str, suffix: str) -> list[str]:
    index = f"{ledger}_{suffix}"
    return [
        f"DROP INDEX CONCURRENTLY IF EXISTS {index}",
        f"CREATE INDEX CONCURRENTLY IF NOT EXISTS {index} ON {ledger} (account)",
    ]


def rewrite(table: str) -> list[str]:
    return [
        f"ALTER TABLE {table} DROP COLUMN IF EXISTS extra",
        f"ALTER TABLE {table} ADD COLUMN IF NOT EXISTS extra float8 DEFAULT random()",
    ]


MIGRATIONS = [
    [rebuild(ledger, suffix) for suffix in ("odd", "even") for ledger in LEDGERS],
    [
        ["REINDEX TABLE CONCURRENTLY audit_slips"],
        ["ALTER SEQUENCE audit_tickets NO CYCLE"],
        ["REINDEX INDEX CONCURRENTLY audit_entries_pkey"],
        ["ALTER SEQUENCE audit_slips_serial_seq CACHE 1000"],
    ],
    [rewrite("audit_accounts"), rewrite("audit_parents"), rewrite("audit_claims")],
]
"""Rounds that run side by side. Each migration is tried from its start until it succeeds. They
change no answer, and while one of a ledger's indexes is built, `COUNT_ENTRIES` reads the other."""

PAY = (
    "UPDATE audit_accounts SET version = version + 1, balance = balance + $3, previous = writer,"
    f" writer = $1 WHERE id = $2 RETURNING {COLUMNS}"
)
ENTER = "INSERT INTO {} (token, account, amount) VALUES ($1, $2, $3) RETURNING serial"
DRAW = "SELECT nextval('audit_tickets') FROM generate_series(1, $1)"
CLAIM = "INSERT INTO audit_claims VALUES ($1, $2)"
READ_ONE = f"SELECT {COLUMNS} FROM audit_accounts WHERE id = $1"
READ_FOUR = f"SELECT {COLUMNS} FROM audit_accounts WHERE id IN ($1, $2, $3, $4)"
READ_PUBLISHED = f"SELECT {COLUMNS} FROM audit_published"
COUNT_ENTRIES = (
    f"SELECT {COLUMNS}, (SELECT count(*) FROM audit_entries WHERE account = $1)"
    " + (SELECT count(*) FROM audit_slips WHERE account = $1) FROM audit_accounts WHERE id = $1"
)
TOTAL = "SELECT sum(balance) FROM audit_accounts"

FOR_SHARE = f"{READ_ONE} FOR SHARE"
FOR_UPDATE = f"{READ_ONE} FOR UPDATE"
WIDE_LOCKS = {
    "SELECT 1 FROM pg_advisory_xact_lock(1)": ("advisory", True),
    "SELECT 1 FROM pg_advisory_xact_lock_shared(1)": ("advisory", False),
    "LOCK TABLE audit_gate IN EXCLUSIVE MODE": ("table", True),
    "LOCK TABLE audit_gate IN ROW EXCLUSIVE MODE": ("table", False),
}
LOCKS = WIDE_LOCKS | {FOR_SHARE: ("row", False), FOR_UPDATE: ("row", True)}
"""What each of these statements locks, and whether exclusively."""

ERRANDS: dict[Errand, str] = {
    "open": "INSERT INTO audit_parents VALUES ($2, $1) ON CONFLICT DO NOTHING RETURNING opener",
    "close": "DELETE FROM audit_parents WHERE slot = $2 RETURNING opener, $1::bigint",
    "adopt": "INSERT INTO audit_children SELECT $1, opener FROM audit_parents WHERE slot = $2"
    " RETURNING opener",
    "sit": "INSERT INTO audit_seats SELECT $1, $2"
    " WHERE NOT EXISTS (SELECT FROM audit_seats WHERE room = $2) RETURNING token",
    "fail": "SELECT $1::bigint / ($2::int * 0)",
}
"""Each takes the token and a place."""
