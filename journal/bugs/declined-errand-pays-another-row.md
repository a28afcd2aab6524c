# A forwarded payment that waited, and was handed back, credited another account

**Found by:** testing.

**Cases:** `suspects/declined-errand-pays-another-row`, `forms/failed-errand-pays-another-row`

**How it showed:** A guest waited for a row, and rightly found it gone. It then met an error or a function of the session, and declined. The origin credited the row that had taken the key.

**Cause:** The origin's run knew nothing of the guest's waits.

**Fix:** A decline carries the guest's [marks](waiting-addition-pays-another-row.md), and the home holds the horizon for 5 s while the origin takes them over. They travel in the bytes of the reason, which 0.7.0 ignores, so they need no level.

- A statement of the second run gets `40001` if it comes to a new row at that key. Going on with the old row [made it miss the new one](second-run-misses-a-row-it-saw.md).
- A guest delivers a statement's own error after a wait as its result. So it does the `40001` for a row that has left its partition, which the generated races found: the second run said `UPDATE 0`.

Two designs were rejected. The guest's snapshot can't serve the second run, whose earlier statements take their locks anew and must see what was committed in between. For the same reason, rows that the guest locked with no wait get no mark. A home that dies takes its marks along, and the second run is then like a request that arrived later.

**Test:** `crates/proxy/tests/proxied/forms/mod.rs`: `every_form_of_a_waiting_payment_ends_the_same`. `crates/sql/tests/sessions/errands_after_waits.rs`: `no_kind_of_statement_takes_the_row_that_has_got_the_key`.

**Cost:** A guest encodes the unique key of each row that it finds by a scan and locks. Old versions stay 5 s longer after such a decline. A forwarded transaction above read committed shows some conflicts that its second run used to hide.
