# Open: huge result rows can get a node evicted on a busy machine

**Found by:** the project's own comparison, when it ran beside compilers.

**Cases:** `baton-compare greed --sessions 8 --timeout 500 --only '60000000) x'`, against nodes with `--threads 2` on cores that other work keeps full.

**How it showed:** `SELECT x, x, x, x, x, x, x FROM repeat('a', 60000000) x` closed its connection. The node's log said that its worker was stuck. On four shared cores, that
happened in 2 runs of 3 at d6201bc and in none of 3 at 8aae139, whose whole comparison had failed there once, with its log lost. On quiet cores, three runs of three passed.

**Cause:** Not proved. A row of 420 MB is probably encoded in one turn of its worker.

**Fix:** None yet. It has no test of its own.
