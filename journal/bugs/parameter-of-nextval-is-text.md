# The parameter of `nextval($1)` was described as `text`

**Found by:** a comparison of about 1,500 statements with PostgreSQL 15.

**Cases:** None.

**How it showed:** PostgreSQL says `regclass`.

**Cause:** The functions of sequences also take `text`, which an argument of unknown type prefers.

**Fix:** A parameter of unknown type is read as `regclass`.

**Test:** sql `parameters::the_parameter_of_nextval_is_a_regclass`.

**Cost:** A driver that checks types and sends a string must write `$1::text`, as with PostgreSQL. Reading a `regclass` needs the list of relations, so that form is also the quicker one.
