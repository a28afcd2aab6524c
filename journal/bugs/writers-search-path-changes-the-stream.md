# A writer's search path changed the stream

**Found by:** tests of the change feed, before its first release.

**Cases:** none.

**How it showed:** A `regclass` came without its schema, so the consumer stored another table of that name.

**Cause:** Rows were spelled in a fixed time zone and fixed styles, but names by the writer's `search_path`.

**Fix:** They are spelled with an empty path.

**Test:** `feed_definitions::a_name_is_spelled_alike_whatever_its_writers_path`.
