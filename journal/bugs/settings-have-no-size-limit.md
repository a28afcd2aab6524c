# Settings could have any size

**Found by.** Testing

**Cases.** `guards/planning-evicts-node` (its `search_path`), and a lead

**How it showed.** A `search_path` of 40 MB evicted the node. A thousand settings of 60 KB each were never refused for lack of memory.

**Cause.** Only the number of settings had a limit, and only each value by itself asked for room.

**Fix.** A built-in setting may have 64 KiB, and all of a session's 16 MiB. Their sum must find room.

**Test.** `crates/sql/tests/sessions/metering.rs`: `settings_have_limits_on_their_size`. `crates/sql/tests/no_room.rs`: `savepoints_and_settings_need_room`.

**Cost.** Larger ones get `54000`. A `SET` adds up the session's settings.
