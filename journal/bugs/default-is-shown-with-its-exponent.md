# ActiveRecord read a default of `1.0e-07` as nil

**Found by.** Tests of the clients.

**Cases.** None.

**How it showed.** `pg_attrdef` showed the number as it was written, which Rails does not recognize.

**Cause.** `in_usual_form` left numbers alone. PostgreSQL shows a `numeric` constant by its digits.

**Fix.** So does Baton, if the whole expression is one. One without decimals is cast, so that it reads back as a `numeric`.

**Test.** `crates/sql/tests/scripts/shown_as_declared.sql`, at the table `tiny`. Rails itself was not run again.

**Cost.** None.
