# Storage kept every packed segment of a hold open

**Found by:** tests of the fix for `hold-counts-padding.md`, by reading it.

**Cases:** None. It takes millions of small commits behind a stalled archive, and was shown only in virtual time.

**How it showed:** A server had 645 files open for a journal of 636 segments. A real hold of small commits may reach thousands of segments, while a server may have a limit of 1,024 open files, and leaves only 3,072 to all but its block files. It could then neither extend its journal nor start again. No release has this bug.

**Cause:** `Journal` kept each segment open. Before segments were packed, a hold had only 256.

**Fix:** A packed segment is open only while it is read.

**Test:** `a_backlog_is_whole_though_the_power_fails_while_it_is_packed` counts the open files.

**Cost:** Each read of a packed segment opens its file.
