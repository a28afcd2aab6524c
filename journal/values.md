# Values that describe themselves

**Problem.** Keys, rows, sorts, hash joins and spills all need to compare or store values. If each
needs the value's type, then every one of them carries a schema, an `int8` parameter needs a cast
before it can search an `int4` index (sysbench sends exactly that), and a row can't be read without
the version of the table that wrote it.

**Options.**

1. PostgreSQL's way: an untagged word, with functions looked up by type. Smallest, but unsafe in
   Rust, and every consumer needs the catalog.
2. One variant for each SQL type. Comparisons across integer widths then multiply.
3. One variant for each way of comparing. All integers are `Int`, both floats `Float`, both
   timestamps `Timestamp`; `char(n)` stands apart from `text` because it ignores trailing spaces.

**Choice.** The third. A `Value` is 24 bytes, as is a `Result<Value>`, and `Ord`, `Hash`, keys and
rows need no type. Only printing and range checks do, and the binder knows it there. The cost is a
tag byte for each stored column, which also holds a short value's length, so most columns need no
other header. Enums are stored as positions with gaps between them, so that they too compare without
the catalog; the cost is a limit of 40 insertions into one gap.

# What is written here, and what is borrowed

| Need | Choice | Why |
| --- | --- | --- |
| Decimals | Our own, inline in an `i64` and on `num-bigint` beyond | The scale of each result is visible to clients, and PostgreSQL picks it from base-10000 digits. Money never allocates. |
| Calendar | Our own, with zone rules from `jiff` | Timestamps reach the year 294276 and infinity. Later years borrow the rules of the same year in the 400-year cycle. |
| JSON | Our own reader | `json` keeps spelling, order and duplicate keys, and errors need their SQLSTATEs. |
| Regular expressions | `regex-automata`, behind a translation | A match can't be cancelled, so it must take linear time. That rules out back references. The library prefers the first alternative where POSIX wants the longest match, so a second, anchored search finds the end. |
| Floats | `ryu` | The standard library was tried first: it printed `2097152.25::real` with its last digit rounded up, where PostgreSQL rounds to even. |

# Dividing a match among groups

The library gives groups the first division that works, and POSIX gives each the longest from the left. They differ on patterns
as plain as `(a|ab)(.*)`, which is a wrong answer with no error. Refusing every pattern that might be ambiguous would have refused
most patterns with alternatives. So each part of a pattern now gets a lazy automaton that lists where it can end, and the match is
divided by PostgreSQL's rules. That can be quadratic, so it has a budget of steps.

# Random calls

Calls made from the signatures in PostgreSQL's `pg_proc`, `pg_operator` and `pg_cast` first differed in 348 of 62,798 cases, and
the program that made them was not kept. Written again as `baton-compare calls`, over all signatures and not just Baton's own, it
found 21,630 differences in 53,070 calls. Nearly all were `42883` for a function that PostgreSQL has, which tells a client that its
SQL is wrong. A hand-kept list of missing functions had 60 names; the generated list has all 2,700. The 61 wrong values were groups,
`cbrt`, descriptions of built-in types, and corners of templates.
