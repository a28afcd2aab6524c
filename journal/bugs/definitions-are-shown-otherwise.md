# Operator classes and collations were forgotten, and tools missed some defaults

**Found by.** Leads from earlier tests. The work on the fix compared each clause that the parser accepts and drops with PostgreSQL 15.

**Cases.** None. The test has the statements.

**How it showed.** `pg_get_indexdef` and dumps lacked `varchar_pattern_ops`, which Django gives its indexes, and every `COLLATE` of a column or an index. Loaded into a
PostgreSQL with another default collation, such a column would sort otherwise. A class or a collation that didn't suit an index's type was accepted. A default was shown
as `current_timestamp`, `NOW()` or `interval '1 day'`, where tools such as Rails know only `CURRENT_TIMESTAMP`, `now()` and `'1 day'::interval`.

**Cause.** The parser dropped the classes and the collations, since all of them order by bytes here. Expressions were shown in the case in which they were written.

**Fix.** Both are stored, checked against the type, and shown in the catalogs. `syntax/src/shown.rs` gives an expression PostgreSQL's form in those three respects.

Still not kept, as the docs say: tuning such as `fillfactor`, `NO INHERIT`, and the collation of a column that a query gives a view or a new table.

**Test.** `crates/sql/tests/scripts/shown_as_declared.sql`.

**Cost.** A column and an index's part use more bits of a byte that was a flag, so earlier releases can't read a definition that has a class or a collation. What they
forgot stays forgotten. `bpchar_pattern_ops` on `text` gets `0A000`, since it would ignore trailing spaces.
