# A dead node's forwarded transaction keeps its locks

**Found by:** tests of crowds.

**Cases:** `crowds/dead-nodes-errand-keeps-its-locks`.

**How it shows:** A pipeline locked a hot row and ran a long query, and its client's node was killed. The row stayed locked for over 15 s.

**Cause:** A guest asked whether its origin lived only just before its commit.

**Fix:** The home looks before it begins an errand and then four times a second, and cancels one whose origin is dead.

**Tests:** sessions `stopped_errands::an_errand_lets_go_of_its_rows_once_its_origin_is_dead`.

**Cost:** None.
