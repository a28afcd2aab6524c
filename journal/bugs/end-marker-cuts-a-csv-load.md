# A line of `\.` ended a CSV load with no error

**Found by:** testing, and then the tester of plans and values.

**Cases:** `plans/named-psql-stores-its-end-marker`

**How it showed.** At first, one of four lines was loaded, and `COPY` succeeded. In 0.9.0, psql 18 lost a file's last line of `\.`, and a script under an older psql gained that row if it had set its `application_name`.

**Cause.** CSV had the text format's end marker, as it has in PostgreSQL up to 17. 0.9.0 made the line data, as PostgreSQL 18 does. But psql 17 and earlier send their `\.` to the server, so it dropped a last one if the client called itself psql. That is a guess, and psql sends no version.

**Fix.** No client is told apart by its name. A last unquoted `\.` is read as a row. If it can't be one, as with several columns or a number, or the `WHERE` leaves it out, it is dropped. Otherwise the load gets `22P04`, which names the line and the ways out.

No writer of CSV in PostgreSQL or Baton leaves that value unquoted. An older psql also stops reading a file at such a line by itself, which no server can see.

**Test.** sql `copy::no_line_of_csv_hides_those_after_it` and `a_last_line_that_could_be_a_row_or_an_end_marker_is_refused_whoever_sends_it`.

**Cost.** Under psql 17 or earlier, a script's inline CSV for one text column needs `WHERE column <> '\.'`, or the text format.
