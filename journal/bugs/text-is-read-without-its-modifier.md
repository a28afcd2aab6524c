# A text was read without its type's modifier

**Found by.** Testing, and the review.

**Cases.** `routines/wrong_interval_variable_is_zero.sql`, `review/wrong_interval_domain_is_zero.sql`, `suspects/wrong_literal_argument_skips_its_domain.sql`

**How it showed.** `'30'` became zero as an `interval day` in a variable, an argument, a parameter or an array. A polymorphic function took `'1.239'` among cents as it was.

**Cause.** The text was read as its base type, and the modifier was applied afterwards or never.

**Fix.** Whatever reads such a text gets the declared type. A call's polymorphic types have the domain in which their arguments agree. Stored definitions keep the readings that they recorded.

**Test.** sql `scripts::declared_types`.

**Cost.** None.
