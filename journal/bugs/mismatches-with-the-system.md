# Six mismatches with the operating system and with clients

**Found by:** a comparison with outside systems.

| Symptom | Cause | Fix |
| --- | --- | --- |
| One `EINTR` or `EINVAL` from `fallocate` stopped storage. | Both counted as a failed disk. | Retry the first, and write the room on the second. |
| A restarted node stayed out once the names had IPv6 addresses too. | Heartbeats left by one socket, of one family. | The spare socket takes the family of the destination. |
| A sort aborted a node under `ulimit -v`, and `MemoryHigh` was ignored. | Neither was read. | Both count. Under 1.5 GiB of address space is refused, since a small heap reserves far more than it uses. |
| libpq could not log in with U+32FF in a password. | PostgreSQL judges characters before it normalizes them, and the library after. | Use PostgreSQL's order. |
| A certificate of version 1 was refused. | rustls parses only version 3 to compare the key. | Compare the key ourselves. |
| A cancel was lost behind HAProxy at 9,000 clients. | `maxconn 9000`. | 9,900, the most that fits 20,000 files. |

**Test:** The unit tests of `host/src/os/{disk,net}.rs`, `src/memory/mod.rs`, `sql/src/password.rs` and `pgwire/src/tls.rs`; `a_limit_on_address_space_is_counted_or_refused`; and
`test_haproxy_has_room_for_a_cancel_beside_9000_clients`.

**Cost:** None.
