# Counting statements

[The manual](../docs/monitoring.md) describes the result.

## The problem

An operator could see what was waiting now, but not which statements had taken the time, nor who had changed a table. The page stayed green while every client waited for one lock.

## Decisions

**A statement's kind comes from its tokens.** PostgreSQL hashes the bound query. Tokens need no catalog, and give every node the same ID, for any statement. The price is that one text counts as one kind under two search paths.

**Constants are taken out before anything is kept.** So the view, the log and the page hold no data and no password, and can all be on by default. The log of DDL therefore lacks a default's value and a function's body.

**The log's threshold belongs to the node.** As a session's setting, it would need a guard at `SET`, at start-up, in roles' defaults and in routines' clauses, or the audited could turn it off.

**Each worker counts for itself,** and a reader adds up. A statement pays two readings of the clock and one look-up, and each scan or written row another look-up. Their cost has not been timed by itself.

**The page no longer adds up recoveries.** It had left out how late each node adopted the view, and showed a replay's length where the view has its end. Both now use one function.

## Missing

Counts of blocks, `n_live_tup` and `last_analyze` are null. A `SELECT ... FOR UPDATE` by key counts no scan. The page's rows and tables are those of the first database.
