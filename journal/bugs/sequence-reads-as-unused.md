# A sequence read as unused after `ALTER SEQUENCE`

**Found by.** Testing

**Cases.** `races/sequence-reads-as-unused`

**How it showed.** After `ALTER SEQUENCE ... CACHE 1000`, an open transaction read `last_value` as 1, or as null in `pg_sequences`, where it was 500.

**Cause.** The change takes a new counter and drops the old one, and waits for no reader. A missing counter reads as an unused one.

**Fix.** `Environment::sequence_state` reads the counter, then checks that the latest definition still names it, and otherwise reads the new one.

**Test.** `crates/sql/tests/sessions/fresh_definitions.rs`: `a_sequence_keeps_its_last_value_when_it_gets_another_counter`.

**Cost.** One more read of the catalog for each sequence whose state is shown. Not measured.
