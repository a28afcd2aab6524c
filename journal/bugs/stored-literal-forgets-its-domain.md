# A literal of a polymorphic call forgot its domain in a view or a dump

**Found by.** Tests of the fix for [value-forgets-its-domain](value-forgets-its-domain.md).

**Cases.** `repairs/wrong_stored_literal_forgets_its_domain.sql`

**How it showed.** A view over `share(amount, '3')` gave 0.33, and 0.3333… once restored from its dump. With a built-in call such as `array_append`, the view itself gave such a value in a column of the domain.

**Cause.** Stored text gave the literal its base type at once, and spelled it so. The call's arguments then no longer agreed in a domain.

**Fix.** Such a literal's reading is recorded twice, so that a replay leaves it untyped, in release 0.7 too. It is spelled with its domain. The literals of older definitions keep their base types.

**Test.** sql `declared_types::a_literal_of_a_polymorphic_call_keeps_its_domain_in_a_view_and_in_its_dump`.

**Cost.** A query matches an index that 0.7 made on such a call only if it casts the literal to the base type.
