# One parser of our own

## The problem

Version 0.1 read SQL with three things: the sqlparser crate for queries, 392 lines that respelled tokens for it, and a reader of
our own for every other statement. sqlparser serves many dialects, so it had the wrong rules in three places:

- Its lexer took `>-` for one operator, so `WHERE balance>-100` was refused.
- It had its own idea of which words are reserved, so the `ON` of `INSERT ... SELECT 1 ON CONFLICT` became a label, and a column
  could be called `left`.
- It ranked `~`, `~~`, `OPERATOR(...)` and prefix operators differently, which the respelling could mend only for some operands.

The binder also had to refuse each field of its tree that belongs to another database, and meanings that the tree had no place for
travelled in identifiers that no client can write.

## Options

| Option | Why not |
| --- | --- |
| More respelling | Each fix is a guess at the grammar from a few tokens, and the lexer's faults come before it. |
| PostgreSQL's own parser, through the `pg_query` crate | Not tried. Its build runs bindgen, which needs libclang, and the README promises that cargo and a C compiler are enough. |
| A parser generator, with PostgreSQL's grammar | Not tried. It needs a rule for every statement, where a feature that Baton lacks needs only its first words. |

So `crates/syntax` has a lexer and a recursive-descent parser with precedence climbing. Its tree holds only what Baton carries out,
and so a clause can't be accepted and then ignored. The price is that `0A000` comes as soon as a feature is recognized, even if
PostgreSQL would have found a syntax error further on.

## Decisions

**It never goes back.** `((SELECT 1) UNION ...)` and `((SELECT 1) + 1)` differ only after the inner parenthesis, and trying one reading
and then the other is exponential in the nesting. The lexer notes where each parenthesis closes, and the parser looks there. The first
version looked again at each level, which took 1.4 s for 600 items of 490 parentheses each. Remembering the answer made it 0.11 s.

**Depth is that of the tree, and not of the recursion.** `a + b + c` is read in a loop, but dropping or binding it recurses. So the
parser counts a level each time that it puts a parent over what it has read. Chains of `AND`, `OR`, joins and set operations are lists.

**Old definitions are patched, and not printed anew.** A printer for the whole tree was written first, so that text of catalog format 1
could be read by the old rules and written by the new. Only the upgrade would have used it. Now the grammar notes the few quotes and
parentheses that are missing, and all other text stays as it was.

## Speed

Microseconds to parse and drop one statement, as the best of 15 batches in a release build, on a busy machine:

| Statement | Before | After |
| --- | --- | --- |
| pgbench's `SELECT` | 7.1 | 1.4 |
| pgbench's `UPDATE` | 6.5 | 2.1 |
| A join with grouping and a limit | 20 | 7.7 |
| `INSERT` of 1,000 rows | 4,800 | 630 |

## How it was checked

PostgreSQL parses all of a text before it runs any, so after `SELECT 1/0;` its error tells whether the rest parses, and nothing
changes. That made it an oracle for its own regression SQL, for sentences generated from its grammar, and for regression statements
with one token changed. Of 144,000 changed statements that both refused, 98% had the error at the same position. The others mostly
differ within a phrase such as `ISOLATION LEVEL ...`, where we point at its start.

For the upgrade, version 0.1 made 4,524 views, nearly all of random operators without parentheses, and the new version read them.
All but two gave the same rows. Those two chain `~` with `||`, or `BETWEEN` with `ALL`, and the upgrade reports them as not valid.
