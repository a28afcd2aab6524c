# The audit log left out what some statements did, and showed a setting

**Found by:** the tester of rights and log-ins.

**Cases:** `rights/audit-loses-the-end-of-a-statement`, `rights/audit-misses-built-in-writes`, `rights/denied-entry-shows-a-setting`

| How it showed | Cause | Fix |
| --- | --- | --- |
| A long `DECLARE`, `COPY` or `EXECUTE` didn't name its table. | Only a bare query had `relations`. | A query within another statement is entered where its plan starts. |
| A long `GRANT` lost its grantee, with no sign. | Every outline was cut at 1 KiB. | One that is no query keeps its first and last 8 KiB, and each cut is marked. |
| `SELECT setval(...)` had no entry under `mod`. | Built-in functions didn't count as changes. | The session's volatile functions do. |
| A denial showed a `SET`'s value, or lacked its statement. | It outlined the start of the whole query string. | It has the outline of the statement that failed. |
| A denial that a routine caught had no entry. | Only a statement's end was looked at. | It is a `nested denial`. |

**Test:** sql `least_privilege::audit_log`.

**Cost:** The log is longer.
