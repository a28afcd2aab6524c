# `DROP TYPE` that named a type twice dropped another as well

**Found by.** Tests of the drivers.

**Cases.** `drop-type-named-twice-drops-another`

**How it showed.** `DROP TYPE c.state, state CASCADE` also dropped a `state` further along the search path, with its columns.

**Cause.** Each type was dropped before the next name was looked up.

**Fix.** All are found and locked first, as relations are. The names of schemas and roles depend on no path.

**Test.** `crates/sql/tests/scripts/enums_and_schemas.sql`, from "A DROP finds all of its names".

**Cost.** None.
