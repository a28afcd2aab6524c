# With one copy, one absent block server could keep every node from starting

**Found by.** Tests of block servers.

**Cases.** `block-servers/lost-server-stops-every-node`

**How it showed.** With 400 tables and one server of three away, a restarted node never answered `select 1`. It joined again every 2 s, and each life left a log that could not be retired.

**Cause.** The catalog and the table locks grow out of the first extent, into slices. A start and a log-in read them, and the `40001` ends the life.

**Fix.** From level 2, a spread database has a *system area* on the root, with its own pool and reserves. The fixed trees, the trees of receipts and their overflow values take their blocks there. Each life moves the older nodes, one record each, while they are in use.

A database without block servers keeps to one area, because on a full disk the catalog must be able to use a dropped table's blocks. A list of extents that stay on the root was not tried, since every node, block server and restore would have to agree on it.

**Test.** `stories::system_area`, with a planted bug for the new blocks and one for the move. One story holds a statement between two pieces of a long value while the root of its side tree moves.

**Cost.** The root reserves 8 MiB more, and holds all of the catalog. If only its disk is full, work that lengthens a system tree gets `53100`. Each life of a spread database reads the directory and the system trees' inner nodes once, in the background.
