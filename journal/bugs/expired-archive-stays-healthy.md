# An archive stayed healthy while nothing could be restored

**Found by:** a search for what others have met in like systems.

**Cases:** `elsewhere/expired-archive-stays-healthy`

**How it showed:** A bucket's rule deleted the oldest objects. `/health` stayed 200, and every restore failed, even after a new base.

**Cause:** The archive only wrote, and never looked at what it had written. `archive.json` is the first object to expire, was never written again, and every restore needed it.

**Fix:** The archive opens its last moment every 5 s, with the restore's own code, so no list of vital objects can fall out of date. A failure is a 503. If the moment is its own and lacks an object, it begins a new stream, since a new base alone would go on needing the lost pieces of the open run. It writes its label and its own record again. A restore does without the label, and a restarted archive takes the place if the last milestone shows that it is its own.

An object that a listing leaves out is asked for by name first, so that a bad listing can't break a sound stream. The audit gives each request 10 s, where others have 15 minutes, so that it doesn't stay healthy while it retries.

**Test:** `an_archive_is_healthy_only_while_it_can_be_restored_and_mends_any_loss` in `crates/backup/tests/backup/losses.rs` removes each kind of object in turn, and catches the planted `archive-audits-nothing`.

**Cost:** Each audit lists up to ten hours of records and the objects of one moment. Audits take a fifth of the time at most, so a large archive notices a loss later. They don't read blocks or changes, so only `--verify-only` finds an object whose bytes have rotted.
