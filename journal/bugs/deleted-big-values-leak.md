# Deleting many big values leaked their leaves

**Found by** tests of the core.

**Cases:** `core/deleted-big-values-leak`

**How it showed.** Each round of inserting and deleting over 128 MB of big values grew the table.

**Cause.** The sweeper emptied leaves faster than they were merged. The queue of merges dropped the rest, and nothing scans a freed value's keys. The queue of dropped trees could lose work in the same way.

**Fix.** Freeing a value and tidying a span wait while that queue is half full. The queue of dropped trees drops nothing.

**Test.** `freeing_many_values_at_once_gives_back_their_leaves`.

**Cost.** Space comes back at the pace of merges. Not measured.
