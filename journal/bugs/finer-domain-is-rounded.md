# The follower rounded the values of a finer domain

**Found by:** a tester of `baton follow`.

**Cases:** `moves/finer-domain-is-rounded`, `moves/wider-scale-strands-the-follower`

**How it showed:** A column went from a domain with two decimals to one with four, and the target got 0.00 for 0.0049. A column that stopped being generated went on being computed. A `numeric` that was rightly widened on the target first stopped the follower for good.

**Cause:** The stream names a domain's base type with no modifier, and the follower kept only that name. It took only types that print a value the same.

**Fix:** A description keeps its types' OIDs, and the source's catalogs give the modifier, and whether a column is generated. The stream may use a type that only pads, since an altered table is compared in the end. `double precision` does not count for `real`, whose text it reads as another number (`widened-column-gets-other-values`).
If the domain has been dropped before the follower gets there, only its base is known, and the cut-over's comparison must find a difference.

**Test:** `test_a_column_that_would_change_a_value_stops_it`, `test_a_column_may_get_a_wider_scale_on_the_target_first` in `tests/clients/test_follow_exactness.py`.

**Cost:** One more session on the source.
