"""The operations on one account, what each must do, and the transactions made of them."""

import random
from argparse import Namespace
from typing import Any

Record = dict[str, Any]
"""An entry of the history, whose `what` names its kind, or one operation of a transaction."""
Row = tuple[Any, ...]
"""A version of an account: id, bal, n, h, the sum of its kids, and colour. Replies have four."""
Key = tuple[int, int, int]
"""An account: its table, tenant and ID."""
Template = list[tuple[str, int, int]]
"""Each operation's kind, table and slot. Operations with one slot share a key."""

TABLES = ["plain", "reserve", "wide", "parted"]
P, START = 1_000_000_007, 300
COLUMNS = "id, bal, n, h"
KEY = "t = {t} AND id = {k}"
ADD = "UPDATE {T} SET bal = bal + {a}, n = n + 1, h = h + {x}"
MIX = "n = {q}n + 1, h = ({q}h * 3 + {x}) % 1000000007"
LOCKS = {"update": "UPDATE", "nokey": "NO KEY UPDATE", "share": "SHARE", "keyshare": "KEY SHARE"}
SQL = {
    "add": f"{ADD} WHERE {KEY}",
    "debit": f"{ADD} WHERE {KEY} AND bal >= {{b}}",
    "addset": f"{ADD}, tag = {{token}} WHERE {KEY}",
    "addget": f"{ADD} WHERE {KEY} RETURNING {COLUMNS}",
    "byref": f"{ADD} WHERE t = {{t}} AND id = (SELECT k FROM alias WHERE name = {{k}})",
    "bycode": f"{ADD} WHERE t = {{t}} AND code = {{k}} AND id > 0",
    "upsert": (
        "INSERT INTO {T} AS o (t, id, bal) VALUES ({t}, {k}, 0) ON CONFLICT (t, id) DO UPDATE "
        "SET bal = o.bal + {a}, n = o.n + 1, h = o.h + {x}"
    ),
    "open": f"DECLARE c CURSOR FOR SELECT {COLUMNS} FROM {{T}} WHERE {KEY}",
    "mix": f"UPDATE {{T}} SET {MIX.replace('{q}', '')} WHERE {KEY} RETURNING {COLUMNS}",
    "blind": f"UPDATE {{T}} SET {MIX.replace('{q}', '')} WHERE {KEY}",
    "read": f"SELECT {COLUMNS} FROM {{T}} WHERE {KEY}",
    "away": f"UPDATE {{T}} SET id = -id, n = n + 1 WHERE {KEY} RETURNING {COLUMNS}",
    "back": (
        f"UPDATE {{T}} SET id = -id, n = n + 1 WHERE t = {{t}} AND id = -{{k}} RETURNING {COLUMNS}"
    ),
    "reborn": (
        f"WITH d AS (DELETE FROM {{T}} WHERE {KEY} RETURNING *) INSERT INTO {{T}} (t, id, bal, "
        "n, h, pad, colour, code) SELECT t, id, bal, n + 1, h, pad, colour, code FROM d "
        f"RETURNING {COLUMNS}"
    ),
    "paint": f"UPDATE {{T}} SET n = n + 1, colour = {{x}}::bigint % 3 WHERE {KEY}",
    "advisory": "SELECT pg_advisory_xact_lock({t} * 100000 + {k})",
    "kid": "INSERT INTO kid VALUES ({token}, {x}, {t}, {k})",
}
for name, words in LOCKS.items():
    SQL[name] = f"{SQL['read']} FOR {words}"
    SQL[name + "-skip"], SQL[name + "-nowait"] = SQL[name] + " SKIP LOCKED", SQL[name] + " NOWAIT"
ADDS = {"add", "debit", "addset", "addget", "byref", "bycode", "upsert"}
WRITES = ADDS | {"mix", "blind", "away", "back", "reborn", "paint"}
RETURNS = {
    kind for kind, text in SQL.items() if "RETURNING id" in text or text.startswith("SELECT id")
} | {"fetch"}
SCANS = {"look", "seek"}
LOOK = " UNION ALL ".join(
    f"SELECT {i} AS w, {COLUMNS} FROM {T} WHERE t = {{t}} AND id BETWEEN -{{k}} AND {{k}}"
    for i, T in enumerate(TABLES)
)
OTHER = {
    "look": LOOK,
    "seek": (
        f"SELECT {{W}} AS w, {COLUMNS} FROM {{T}} WHERE colour = ({{x}}::bigint % 3)::int AND t "
        f"= {{t}}"
    ),
    "enter": "INSERT INTO ledger (token, t) VALUES ({token}, {t})",
    "number": "INSERT INTO ledger (token, t, seq) VALUES ({token}, {t}, nextval('numbers'))",
    "fetch": "FETCH c",
    "mine": "SELECT 1 / count(*) FROM ledger WHERE at = now() AND token = {token}",
    "hold": (
        "SELECT 1 / count(*) FROM (SELECT FROM ledger WHERE t = {t} AND token = {token} FOR "
        "UPDATE) mine"
    ),
    "notify": "SELECT pg_notify('paid', {token}::text)",
    "become": "SELECT set_config('app.me', {token}::text, false)",
    "xid": "SELECT pg_current_xact_id()",
    "save": "SAVEPOINT s",
    "undo": "ROLLBACK TO s",
    "release": "RELEASE s",
}
EVERYTHING = " UNION ALL ".join(
    f"SELECT {i}, t, {COLUMNS} FROM {T} WHERE n > 0" for i, T in enumerate(TABLES)
)
TYPES = dict(token="bigint", t="int", k="int", a="int", b="int", x="bigint")


def finds(kind: str, row: Row, arg: Record) -> bool:
    """Whether the operation's WHERE holds for this version."""
    return bool(
        kind == "advisory"
        or (row[0] < 0) == (kind == "back")
        and (kind != "debit" or row[1] >= arg["b"])
    )


def after(kind: str, row: Row, arg: Record) -> Row:
    if kind == "paint":
        return row[0], row[1], row[2] + 1, row[3], row[4], arg["x"] % 3
    return *figures(kind, row[:5], arg), row[5]


def figures(kind: str, row: Row, arg: Record) -> Row:
    key, bal, n, h, kids = row
    if kind in ADDS:
        return key, bal + arg["a"], n + 1, h + arg["x"], kids
    if kind in ("mix", "blind"):
        return key, bal, n + 1, (h * 3 + arg["x"]) % P, kids
    if kind in ("away", "back"):
        return -key, bal, n + 1, h, kids
    if kind == "reborn":
        return key, bal, n + 1, h, 0
    return (key, bal, n, h, kids + arg["x"]) if kind == "kid" else row


def templates(o: Namespace) -> list[Template]:
    """A run has a fixed few, as an application has."""
    rng = random.Random(o.seed)
    made: list[Template] = []

    def odd(chance: float) -> bool:
        return bool(rng.random() < chance * min(1, o.spice * 2))

    weights: dict[str, float] = dict(
        add=30,
        debit=6,
        addset=3,
        addget=2,
        byref=2,
        mix=3,
        blind=1,
        read=5,
        away=0.4,
        back=2,
        reborn=0.4,
        kid=3,
        update=2,
        nokey=2,
        share=3,
        keyshare=3,
        paint=3,
        advisory=1,
        bycode=2,
    )
    weights |= {f"{name}-{how}": 0.3 for name in LOCKS for how in ("skip", "nowait")}
    weights = {
        kind: weight * (1 if kind in ("add", "debit") else o.spice)
        for kind, weight in weights.items()
    }
    weights |= {
        kind: float(weight)
        for kind, weight in (pair.split("=") for pair in o.mix.split(",") if pair)
    }
    weights["upsert"] = 0 if weights["away"] else 3 * o.spice
    for _ in range(o.templates):
        ops: Template = []
        for slot, table in enumerate(
            sorted(rng.choices([int(d) for d in o.tables], k=rng.choice([1, 2, 2, 3])))
        ):
            for kind in rng.choices(
                list(weights),
                list(weights.values()),
                k=1 + (rng.random() < o.again) * rng.choice([1, 1, 2, 3]),
            ):
                ops.append(("keyshare" if kind == "kid" and table != 2 else kind, table, slot))
                if kind == "away" and rng.random() < 0.6:
                    ops.append(("back", table, slot))
        if odd(0.15):
            ops.insert(rng.randint(0, len(ops)), ("look", 0, 0))
        while rng.random() < o.seeks:
            ops.insert(
                rng.randint(0, len(ops)),
                rng.choice(
                    [
                        ("seek", rng.choice(ops)[1], 0),
                        ("read", int(rng.choice(o.tables)), rng.choice(ops)[2]),
                    ]
                ),
            )
        if odd(0.15):
            first, last = sorted(rng.sample(range(len(ops) + 1), 2))
            ops[first:last] = [
                ("save", 0, 0),
                *ops[first:last],
                (rng.choice(["undo", "undo", "release"]), 0, 0),
            ]
        if odd(0.1):
            at = rng.randint(0, next((i for i, op in enumerate(ops) if op[0] == "save"), len(ops)))
            ops = [
                *ops[:at],
                ("open", *rng.choice([op for op in ops if op[0] in SQL])[1:]),
                *ops[at:],
                ("fetch", 0, 0),
            ]
        ops.insert(rng.choice([0, len(ops)]), ("number" if odd(0.2) else "enter", 0, 0))
        if ops[0][0] in ("enter", "number") and odd(0.2):
            ops.insert(
                rng.randint(1, len(ops)),
                ("mine" if o.outbox and rng.random() < 0.5 else "hold", 0, 0),
            )
        for kind in ("notify", "become"):
            if odd(0.1):
                ops.insert(0, (kind, 0, 0))
        made.append(ops)
    if weights["away"]:
        made += [[("enter", 0, 0), ("back", int(d), 0)] for d in set(o.tables)]
    return made


def text(kind: str, table: int) -> str:
    return (SQL.get(kind) or OTHER[kind]).replace("{T}", TABLES[table]).replace("{W}", str(table))


def fields(kind: str) -> list[str]:
    return [name for name in TYPES if "{" + name + "}" in text(kind, 0)]
