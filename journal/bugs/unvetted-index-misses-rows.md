# An index was read before the upgrade had looked at it

**Found by:** reading, among the bugs that 0.9.0 admitted.

**Cases:** None. The tests showed both forms.

**How it showed:** Amid a roll, a new node missed a row in an index that an old node had just built, and could add a key that the old node then missed. That lasted for up to a second. And if one block of a database's definitions was damaged, none of its indexes was hidden or checked, so a wrong one answered for good.

**Cause:** An index was trusted until the upgrade marked it. The marks come from a list of all definitions, which is made each second, and which damage fails as a whole.

**Fix:** Trust now needs evidence. Amid a roll, a node reads an index with an expression only once a list has cleared it. If the list fails, it reads none in that database until the checks are done. A plan that lacked such an index is made anew when more is known. A transaction that has computed a changed result gets `40001` if it has written a table whose affected index is not yet hidden.

**Test:** sql `rolls::unvetted_indexes`, and cli `revised::a_damaged_definition_keeps_unchecked_indexes_from_being_read`.

**Cost:** Amid a roll, a new node takes up an index on an expression up to a second after another node has built it. While a damaged definition holds up the checks, queries in its database use no index on an expression.
