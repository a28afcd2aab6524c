# Leads on one session's SQL and on values

Each was run on Baton and on PostgreSQL 15.

Fixed:

- [The `RETURNING` of an unread `WITH`](unread-returning-is-skipped.md), and [a custom setting after its transaction](custom-setting-is-forgotten.md).
- [Sorts and searches of unlike records](records-of-unlike-types-are-sorted.md).
- [`regtype` constants, `json_to_record` and made-up index names](names-that-resolve-otherwise.md).
- [An enum called `text`, and `interval_type`](small-gaps-in-the-catalogs.md).
- Dumps with [`FETCH FIRST '3' ROWS`](dump-changes-views.md), or with [two tables of one name](dump-rebinds-columns-of-views.md).
- [A row as the operand of a `CASE`](case-compares-rows-by-field.md), [the order of `"char"`](char-sorts-by-its-escape.md), and [`regnamespace` constants](constant-outlives-its-schema.md).
- [A check with an overload that Baton lacks](missing-overload-is-stored.md), [an isolation level after `LOCK TABLE`](isolation-after-lock-table.md), and
  [the name of `(SELECT * FROM t)`](subquery-of-a-star-is-misnamed.md).
- [A volatile `WITH` in a correlated subquery](with-in-a-subquery-runs-again.md), which had been ruled out wrongly.
- [The upgrade's verdict on a passing error](upgrade-gives-up-at-a-passing-error.md), [the schema of `23505`](errors-lack-their-schema.md), and
  [a default of `1.0e-07`](default-is-shown-with-its-exponent.md).

Ruled out, since Baton's answer is what the statement means:

- **The regression statements that only PostgreSQL refuses.** `SELECT t1.f1 FROM t1 LEFT JOIN t2 USING (f1) GROUP BY f1` is accepted where
  the merged column is `t1.f1` as a wider integer, so each group has one value of it. It is refused where the conversion is a real one.
  A row of `bigint`s is compared with one of `integer`s by value. `->` gives a `json` string with a lone surrogate as it was written, and
  `->>` refuses it. A pattern that is too complex for PostgreSQL matches rightly. `to_regrole` of a dotted name is NULL. `ALTER CONSTRAINT ...
  NO INHERIT` changes nothing. The two about cursors, the `aclitem` and the `DROP USER` were read and not run.
- **Over 10,000 queued checks and actions of foreign keys.** Past that number a statement only waits sooner for a locked parent. 248 runs with 10,001 and 21,000 rows gave
  PostgreSQL's answers and tables: forward references, cascades, deferred checks under savepoints, and a parent that is deleted, replaced or locked meanwhile.
  `rechecks::foreign_keys::a_long_queue_of_checks_leaves_no_orphan` keeps one.
- **`RANGE '1 month' PRECEDING` at the ends of months.** Baton's frame holds just the rows within the month. PostgreSQL's never moves back,
  and so leaves some out.
- **An update that waits across `RENAME VALUE`** stores the old label for `s::text`. So does PostgreSQL, in a session that has read that label before.
- **A cast to a renamed domain,** in a prepared statement, takes the new domain of that name. PostgreSQL keeps the old one.
- **`to_number` under `FM9,999.9S`.** PostgreSQL drops the decimals and the sign of `1,234.5-`.
- **`CREATE TABLE AS` and views don't keep a column's `COLLATE`**, and an index on an expression is shown without `COLLATE "default"`. No answer can differ: the four collations
  that are accepted all compare bytes, any other gets `0A000`, and the binder discards the name. Only the catalogs show it, as `docs/catalog.md` says.

Open. Each has a test that is expected to fail, in `crates/sql/tests/sessions/open_differences.rs`:

- A correlated `EXISTS` keeps a `FROM` that locks rows or is volatile in one array, and so gets `54000` past 64 MiB: 1.5 million integers passed, and 3 million did not.
  Each outer row copies that array, so merely to lift the limit would endanger the node. A `WITH` for that `FROM` has no such limit.
- The parameter of `RANGE $1 PRECEDING` over a `smallint` is described as `bigint`. Drivers that check types send that today, and would stop working.
  The first script for `parameters-are-typed-otherwise` was lost.

Seen once or only read, in the repairs of 0.5.0, and not followed up:

- sqlx's `describe` gets `0A000` for `EXPLAIN (FORMAT JSON)`.

## Followed up

- `EXCEPTION WHEN query_canceled` catches a statement's timeout in PostgreSQL 15, and not in Baton. The manual says so, and `frames::an_endless_loop_lets_others_run_and_meets_a_timeout_or_a_cancel` requires it. Both catch a `RAISE query_canceled`.
- `fresh_alias` may read an outline, but `shown` asks for each of the same relations whole, so the text is then made again. `outlines::a_made_up_alias_avoids_the_columns_of_a_table_in_outline` holds that.
