# A prepared statement in a block missed changes of schemas and enums

**Found by.** Testing

**Cases.** `races/prepared-misses-committed-ddl`

**How it showed.** After two schemas were swapped, a prepared insert into `live.t` landed in `old.t`. A committed enum label got `22P02`.

**Cause.** A plan was compared with the directory as the transaction's first statement had read it.

**Fix.** Each statement reads the directory's version again. A plan also remembers the directory with which it began, and not the one with which it
ended: one that had waited for a lock across a rename was kept for good, with the old schema's table. That was found while fixing this.

**Test.** `crates/sql/tests/sessions/fresh_definitions.rs`: `a_prepared_statement_in_a_block_sees_new_schemas_and_labels` and
`a_plan_is_not_kept_if_a_schema_was_renamed_while_it_was_made`.

**Cost.** That of [new-foreign-key-not-enforced](new-foreign-key-not-enforced.md).
