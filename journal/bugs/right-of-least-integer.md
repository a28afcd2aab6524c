# `right` with the least integer kept the whole string

**Found by** a rerun of the older checks.

**Cases:** `known/wrong_right_of_least_integer.sql`

**How it showed.** `right('abc', -2147483648)` gave `abc`. PostgreSQL 15.20 gives the empty string, so the comparison in CI failed beside it.

**Cause.** The function copied an overflow of older PostgreSQL releases on purpose.

**Fix.** It negates the count in 64 bits. `baton-compare calls` asks its PostgreSQL whether that overflows, and only then leaves out this one argument of this one function.

**Test.** The last line of `crates/values/tests/cases/strings.txt`, recorded from 15.20.

**Cost.** None.
