# A serializable writer's notification is heard after a later commit's

**Found by:** a checker of recorded ledger histories, once in one run at 4e47db50, with seed 530917.

**Cases:** None.

**How it showed:** Two notifying transactions committed within 6 ms of each other. One was serializable, and the checker found no order that fits both its reads and what listeners heard. Every listener heard it second. No other check failed.

**Cause:** Inferred. Since 6f1d7a24, a serializable writer gets its timestamp and checks its reads before it takes its turn to notify. Another commit can come between the two.

**Fix:** Open. The turn could check again only what has changed since the first check, under a new timestamp.

**Test:** None yet.

**Cost:** None yet.
