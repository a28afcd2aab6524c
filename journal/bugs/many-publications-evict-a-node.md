# Many publications got a node evicted

**Found by:** the tester of leads.

**Cases:** `leads/first-slot-evicts-a-node`, `leads/publication-names-evict-a-node`, `leads/publication-tables-evict-a-node`, `long-publish-option-evicts-a-node`

**How it showed:** With 100 publications of 4,000 tables each, making the first slot or reading `pg_publication_tables` had the node evicted. So did dropping 250,000 names among 6,000 publications, and a `publish` option of 100 MB.

**Cause:** Each searched a list for each item of another, outside the meter and with no pause. Giving the tables their audiences also read all publications again for each table.

**Fix:** A publication keeps its tables in a map, and lists of names become sets. Each loop over publications or tables gives way to others, also outside sessions. The views meter each publication and pause between them, so a large catalog is read and not refused. A new slot does up to 32 tables in a transaction, for as long as it gets their locks at once, and DDL reads the publications once for all of its tables. The option may have 1 KiB.

**Test:** `feed_sizes.rs` in `crates/sql/tests/sessions` compares the processor time of a long `DROP` among few and many publications, and counts the reads. Only the cases have the 16,000 tables that the view's search needed to show.

**Cost:** A new slot may keep a table's writers out while it does 31 other tables. `pg_publication_rel` lists a publication's tables by OID.
