# Backups held pgcrypto's keys and decrypted values

**Found by:** trying what others have met in like systems.

**Cases:** `elsewhere/proxied-commit-stores-its-key`

**How it showed:** Through the proxy, one transaction set its key with `set_config` and stored an encrypted card number, and another decrypted that and wrote an audit row. A restored backup held the key and the number in the clear. PostgreSQL stores neither.

**Cause:** A proxied commit stores its reply, its changed settings and its new prepared statements in a receipt, so that another node can answer for it. A forwarded commit stores its reply, on a direct connection too. Receipts are logged, so an archive kept each one for good.

**Fix:** From level 3, each reply is [encrypted under a key that is never stored](../encrypted-receipts.md). The replies of earlier levels are wiped once, about 10 s after `baton finalize`. Nothing can take them out of an existing backup or archive.

**Elsewhere:** Marked words were passed in settings, options, prepared statements, parameters, cursors, notices, errors, comments and roles' passwords, directly and through the proxy. None was then in a cluster's files, or in its logs at their most detailed. The log of slow statements does show names, such as a channel's. [Notifications](payloads-reach-backups.md) and [temporary tables](temporary-tables-reach-backups.md) have their own entries.

**Tests:** proxied `receipts::*`, whose first three must fail with the planted bug `receipt-in-the-clear`, and the unit tests of `transactions/src/errands/cipher.rs`.

**Cost:** [More log for each proxied or forwarded commit](../encrypted-receipts.md#cost).
