# A line of `\.` ended a CSV load with no error

**How it showed.** One of four lines was loaded, and `COPY` succeeded.

**Cause.** CSV had the text format's end marker, as it has in PostgreSQL up to 17.

**Fix.** In CSV the line is data, as in PostgreSQL 18, so nothing after it is ever ignored.

PostgreSQL 18 thereby breaks the inline data of scripts under psql 17 and earlier, which send their `\.` to the server. So a *last* line of `\.` is still dropped where it can't be a row, with several columns,
or where the client calls itself psql. That leaves one doubt: psql 18 loading a file of one column whose last line is an unquoted `\.`. Its bytes are those of an older psql's script, and psql sends no version.
No writer of CSV in PostgreSQL or Baton leaves that value unquoted. An older psql also stops reading a file at such a line by itself, which no server can see.

**Test.** sql `copy::no_line_of_csv_hides_those_after_it`.

**Cost.** None.
