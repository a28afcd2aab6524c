# One folder from before an override stopped all nodes

**Found by:** testing.

**Cases:** `disks/folder-from-before-an-override-stops-all-nodes`

**How it showed:** Every node that started exited with "hold different databases", though two mirrors were whole.

**Cause:** Any one foreign answer counted as a wrong `--storage`.

**Fix:** A server that doesn't vote is passed over if its address is a seat of a set that votes, or of which two answer. That mirror says that it
needs an empty folder: its database has another ID, so it is not rebuilt unasked. A newcomer also counts as seated only once its list of seats
includes it. A client that had only its address could find no other.

**Test:** `one_folder_from_before_an_override_keeps_no_client_from_the_other_two`.

**Cost:** None.
