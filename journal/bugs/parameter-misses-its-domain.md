# A parameter of a domain was cut short, or not rounded

**Found by.** Testing, and the review.

**Cases.** `routines/wrong_domain_parameter_is_cut.sql`, `review/wrong_declared_domain_skips_its_modifier.sql`, `drivers/wrong_inferred_domain_parameter_is_not_rounded.sql`

**How it showed.** `$1::reference` stored 8 of 13 characters. A declared parameter put `1.239` into a column of cents. An entry and a balance that were booked from one parameter differed by a cent.

**Cause.** An inferred parameter got only the base type, and each use was converted alone. A declared one was labelled with its domain but never fitted.

**Fix.** A parameter keeps the domain that it is declared or inferred with. Each use fits and checks it, and a new plan of the statement keeps it.

**Test.** sql `scripts::declared_types` and `declared_types::a_drivers_parameter_is_described_by_its_base_type_and_read_as_its_domain`.

**Cost.** A domain's checks run at each use of the parameter. Between releases, a statement with such a parameter is not forwarded.
