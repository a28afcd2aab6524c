"""One value of each type, as the Python drivers give it."""

from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from uuid import UUID

VALUES: list[tuple[str, object]] = [
    ("smallint", -32768),
    ("integer", 7),
    ("bigint", 2**63 - 1),
    ("numeric(20, 4)", Decimal("-12345678901234.5600")),
    ("real", 0.5),
    ("double precision", 1e-300),
    ("boolean", True),
    ("text", "naïve 'text' 🚚"),
    ("varchar(5)", "abc"),
    ("char(3)", "abc"),
    ("bytea", b"\x00\xff\\"),
    ("uuid", UUID("12345678-1234-5678-1234-567812345678")),
    ("date", date(2024, 2, 29)),
    ("time", time(23, 59, 59, 999999)),
    ("timestamp", datetime(1969, 12, 31, 23, 59, 59, 1)),
    ("timestamptz", datetime(2030, 6, 1, 12, tzinfo=UTC)),
    ("interval", timedelta(days=-3, microseconds=5)),
    ("bigint[]", [1, None, 3]),
    ("text[]", ["a,b", "", "NULL", None]),
]

COLUMNS = ", ".join(f"c{number} {name}" for number, (name, _) in enumerate(VALUES))
ROW = tuple(value for _, value in VALUES)
