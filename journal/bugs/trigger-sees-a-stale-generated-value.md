# After an upgrade, a trigger's `OLD` had an earlier release's generated value

**Found by:** reading the upgrade. It was a known issue.

**How it showed:** Until the upgrade had computed a column anew, queries gave the present value, while `OLD`, `WHEN` and a transition table had the stored one.

**Cause:** Only the names in a statement stood for the column's expression.

**Fix:** The old row is computed in the same way before any trigger sees it. It keeps a stored key that other rows may refer to, and a value whose expression fails, since such a row is mended by writing it.

**Test:** sql `upgrade::a_trigger_sees_the_present_generated_value_of_an_old_row`.

**Cost:** Until then, a write of such a table with triggers computes the column once or twice more.
