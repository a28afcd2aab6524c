# A folder joined a set of the same ID if its own set answered first

**Found by:** an older test, once the fix of [a cold start](cold-start-waits-for-a-dead-mirror.md) had shifted its timing.

**How it showed:** Of two sets that grew from one server under 0.2.0, a folder of one was started in the other. It was taken in, and both sets were harmed.

**Cause:** A survey ends once each seat has answered. The folder's saved addresses led to its own set, so the mirrors that would have disowned it were never heard.

**Fix:** The voting mirrors at the listed addresses judge a moved folder before it asks anywhere else.

**Test:** `crates/storage/tests/storage/siblings.rs`: `a_folder_of_the_one_stays_out_of_the_other_though_its_own_set_answers_sooner`.

**Cost:** None.
