# Renumbering a table that refers to itself was refused

**Found by:** tests of the fixes to rows, locks and definitions.

**Cases:** `refused_renumbering_of_a_tree.sql`

**How it showed:** `UPDATE staff SET id = id + 10` got `23503` under `ON UPDATE CASCADE` whenever a child was read before its parent.

**Cause:** A queued check follows its row to a new primary key. To spare a search, every moved row got a check as soon as anything was queued. That check then ran before its parent's action.

**Fix:** The queue knows which rows it has checks for, from a map that it builds when it is first asked. That also replaces a quadratic search under `NOT VALID`.

**Test:** `foreign_key_checks.sql`, from "A child that moves before its parent does".

**Cost:** A queued check counts 80 bytes more against the memory limit, and a queued action 16.
