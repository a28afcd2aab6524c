# Two short moves cost a session its temporary tables

**Found by:** the tester of `tenants`.

**Cases:** `tenants/brief-absences-drop-temporary-tables`

**How it showed:** Two nodes died 4.7 s apart, and a third a minute later. Of 150 idle proxied sessions, 13 ended with `57P01`.

**Cause:** Read: `try_to_drop` looks for a session only twice, and an idle one is between nodes for up to 2.5 s after a loss.

**Fix:** Open. Look more often, or have each resumption leave a mark.

**Test:** Its cases, in `tests/cases`.
