# A cancelled statement runs again if it was pipelined behind a commit

**Found by:** a tester of the fixes to sessions and the feed.

**Cases:** `clients/cancel-behind-a-commit-runs-again`

**How it showed:** A proxied client pipelined an `INSERT` and a long `DELETE`, each with its own `Sync`. The node's replies were lost, `pg_cancel_backend` stopped the `DELETE`, and the node died. The `DELETE` ran again, and committed. 0.9.0 does so too. It is what [an earlier fix](cancelled-statement-runs-again.md) left.

**Cause:** Read, and not proved by a patch. The cancel is stored under the position of the session's last note. The second run begins at the receipt's position, and so doesn't find it.

**Fix:** Open, and not yet tried. A run that begins behind a receipt should look for the cancel too.

**Test:** `tests/cases/clients/cancel-behind-a-commit-runs-again`, which is expected to fail.
