# The way back stopped at domains and at `text` in place of another type

**Found by.** Tests of the change feed, `baton follow` and the audit log. No release had it.

**How it showed.** The move in succeeded and offered a way back, which stopped at the first write to a table with a domain over `char(3)`, an array of a domain, or a column that was `text` only on Baton.

**Cause.** Baton's stream gives a domain's base type with its modifier, and PostgreSQL's without. The follower read the target's columns only in PostgreSQL's way, and took `text` for no other type.

**Fix.** A column has its type as Baton describes it, and an alias as PostgreSQL does. The cut-over records which columns became `text`, and notes each table that the way back can't write to. The way back's `--finish` compares the tables with such columns, since the old type may print a text otherwise.

**Test.** `test_the_way_back_takes_domains_and_stand_ins` in `tests/clients/test_follow_ddl.py`.
