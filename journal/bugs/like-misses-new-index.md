# `LIKE` copied a table as the transaction had first read it

**Found by.** Testing

**Cases.** `races/like-races-with-ddl`, its first half

**How it showed.** `LIKE ... INCLUDING ALL` left out a unique index that another node had committed after the transaction first read the model.

**Cause.** The transaction's `ACCESS SHARE` lock kept the schema version that it first saw.

**Fix.** Each statement reads its tables' versions again.

**Test.** `crates/sql/tests/sessions/fresh_definitions.rs`: `a_copy_of_a_table_has_the_index_that_was_added_since_it_was_first_read`.

**Cost.** That of [new-foreign-key-not-enforced](new-foreign-key-not-enforced.md).
