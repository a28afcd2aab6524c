# A new foreign key did not bind an open transaction

**Found by.** Testing

**Cases.** `races/new-foreign-key-not-enforced`

**How it showed.** A transaction had locked a row of the child, and `ADD FOREIGN KEY` committed on another node. The transaction then deleted a parent
unchecked, and left an orphan. With the lock on the parent, a good insert got `XX001`.

**Cause.** A weak table lock kept the schema version that it first saw until the transaction ended, although `SHARE ROW EXCLUSIVE` doesn't wait for
`ROW SHARE`.

**Fix.** A remembered version lasts only until the statement ends or takes another table lock (`Access::start_statement`, `Transaction::lock_table`).

**Test.** `crates/sql/tests/sessions/fresh_definitions.rs`: `a_new_foreign_key_binds_a_transaction_that_has_locked_a_child`, and the two tests after
it.

**Cost.** Each statement reads the cells of the directory and of its tables again, from the node's cache, and the directory's once more after a new
lock. While DDL on one of them is open on another node, that read sends a message. Not measured.
