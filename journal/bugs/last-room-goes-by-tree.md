# A full disk's last room goes to the wrong work

**Found by:** the testers of `power` and `recovery`.

**Cases:** `power/delete-needs-room`, `power/drop-of-a-wide-table-needs-room`, `power/notifications-drain-the-ballast`, `recovery/report-drains-the-ballast`, `recovery/drop-on-a-full-disk-stops-reads`

**How it showed:** On a full disk, a `DELETE` of 100 rows and the drop of a wide table got `53100` for good. Notifications, or a long snapshot, used up the ballast, after which `TRUNCATE` failed too. A large drop left a node unable to take log-ins.

**Cause:** Read: an allocation is urgent if its tree is new or fixed, whatever the statement is for. A felling also goes on dirtying blocks that can't be stored, until it has the frames that are kept for readers.

**Fix:** Open. Give each allocation a purpose, and let only work that frees room use the ballast. Storage must guard that itself, since nodes of 0.7.0 still ask urgently.

**Test:** Its cases, in `tests/cases`.
