# Commands for a copy reached the original's nodes

**Found by:** testing.

**Cases:** `operator/copy-commands-reach-the-original`

**How it showed:** Until a copy's cluster had formed, `baton reset-password --storage COPY` changed the original's password, and `baton check`
reported on the original's trees.

**Cause:** The copy's view still names the original's members, and any node with the secret answered. A member's token proves nothing, since the
copy's view has that too.

**Fix:** The caller names the runs of the storage servers that it has met. Each start draws a random one, so a node answers only if it has met one of
them. The cluster page asks in the same way.

**Test:** The story `the_nodes_that_a_copys_view_names_do_not_obey_its_operator`. The planted bug `nodes-obey-a-copys-operator` is the old behaviour.

**Cost:** The peer protocol is now 4. Each question takes one more round trip.
