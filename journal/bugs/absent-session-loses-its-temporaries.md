# An idle session that is on no node for 65 s loses its temporary objects

**Found by:** the list of the manual's promises, by which a proxy keeps idle sessions without limit.

**Cases:** none.

**How it showed:** A session's node was killed while its proxy was frozen for 90 s. Its next statement got `57P01`.

**Cause:** The members take a session that none of them has had for 65 s to be over. An outage of all nodes doesn't count, since the time starts when they serve again.

**Fix:** Open. No node can tell a proxy that is cut off from a dead one, whose tables would take room for ever, and whose views would keep others from dropping theirs. A longer time only moves the limit.

**Test:** `an_idle_session_keeps_its_temporary_tables_however_long_it_has_no_node` in `crates/proxy/tests/proxied/belongings.rs` is expected to fail. `temporary_tables_outlast_any_outage_of_all_nodes` passes.

**Cost:** None yet.
