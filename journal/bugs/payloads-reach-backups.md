# Backups held the payloads of notifications

**Found by:** reading the manual's caveats.

**Cases:** none.

**How it showed:** A payload, such as a token that a mailer is to send, lay in the clear in any backup of the next minutes, and for good in an archive. PostgreSQL keeps its queue out of both.

**Cause:** Notifications are [stored as rows](../notifications.md), which makes them atomic with their commit and lets a listener change nodes.

**Fix:** From level 3, they are encrypted under a key that comes from the cluster's secret. A key that is only in memory, as for [receipts](../encrypted-receipts.md), would not do: a proxied listener outlasts a restart of all nodes, and is promised what it has yet to hear. So whoever has both an archive and the secret of that time can still read them.

A listener that is so far behind that the secret has been replaced in all three passes is told that it has missed some, as when they have been trimmed.

**Test:** sessions `notifications::no_backup_would_show_a_channel_or_a_payload`.

**Cost:** About 40 bytes for each transaction that notifies, and for each further 16 KiB. The time was not measured.
