# An isolation level was refused after `LOCK TABLE`

**Found by.** Tests of values and of sessions, as a lead.

**Cases.** None. The tests below have the statements.

**How it showed.** `SET TRANSACTION ISOLATION LEVEL` got `25001`, where PostgreSQL accepts it.

**Cause.** A strong lock gives its transaction an ID, and having one fixed the level.

**Fix.** The level is fixed by a snapshot or a changed row.

**Test.** `crates/sql/tests/scripts/transactions.sql`, from "A lock takes no snapshot".

**Cost.** None.
