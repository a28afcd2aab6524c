# Two short moves cost a session its temporary tables

**Found by:** testing.

**Cases:** `tenants/brief-absences-drop-temporary-tables`

**How it showed:** Two nodes died 4.7 s apart, and a third a minute later. Of 150 idle proxied sessions, 13 ended with `57P01`.

**Cause:** `try_to_drop` looks for a session only twice, and an idle one is between nodes for up to 2.5 s after a loss.

**Fix:** A resumed session with temporary objects tells every member, and whoever is waiting to drop them starts again. Looking more often would only have made a miss rarer. The message is one that 0.7.0 ignores.

**Test:** `short_absences_do_not_add_up_to_a_long_one` in `crates/proxy/tests/proxied/belongings.rs`.

**Cost:** One message to each member for such a resumption.
