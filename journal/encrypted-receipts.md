# Encrypting receipts

## Problem

A proxied or forwarded commit stores its reply, and a proxied one also the settings and prepared statements that it changed. [Backups therefore held keys and decrypted values](bugs/receipts-store-secrets.md) that were in no table.
Only one party ever reads a receipt, and only for seconds. So it can be encrypted under a key that dies with the session.

The floor is the reply's own length, a tag and a nonce in a log record that is written anyway, with no further message, flush or system call.

## Options

These were judged by reasoning, and only the chosen ones were built.

| Question | Set aside | Chosen |
| --- | --- | --- |
| What is protected | Only receipts that look sensitive. Any row, notice or setting can be. | All of them. |
| The key of a session | One from the cluster's secret. That lies in a file, often beside the backups' own credentials, and would open every archive for good. | One for each stay on a node. |
| How the next node gets it | A new field in the ticket. 0.8.0 refuses a ticket with more bytes, so each open session would need a new one after `finalize`, and would have no key until then. | A hash of the sealed ticket. Open sessions have one already, and proxies don't change. |
| The key of a direct client's errand | One for the life, which would stay in memory for months. | A random one for each errand, sent with it. |
| The nonce | Random each time, which is a system call for each commit. Or the transaction's ID, which is safe only while no ID is signed twice. | A counter that starts at random. An errand's home is sent one value of it, and can use that once. |
| The cipher | AES-256-GCM, which took 440 to 470 ns with its key's set-up. | ChaCha20-Poly1305 from `ring`, which took 380 to 490 ns, and needs no special instructions. |

A ticket can't be guessed without both the cluster's secret and the key pair that its proxy made as it started. Whoever can see a ticket can see the session's replies too.
A receipt is of use only to a proxy that has the note before it, and so the ticket in or before that note. So a new ticket may come at any note.

## Earlier replies

A reply of level 2 is read as it is. Each begins with a number in its shortest form, so an encrypted one begins with a longer form of zero.
Once a home has level 3, it declines an errand that came without a key.

The old replies lie in the trees of receipts, in their unused bytes, in version blocks and in logs. `VACUUM FULL` already wiped all those, so the oldest member runs that part of it, and each member then checkpoints.
It takes only the replies that are in the clear, and first waits 10 s, so that a session whose node died as the level rose still gets its reply. A key in the tree of sequences says that this is done, and a new database has that from the start.

## Cost

Pipelined payments from 16 clients on 20,000 uniform accounts, at 2,000 a second for 5 s. The same program ran at level 2 and at level 3. The figures are the nodes' `log_bytes` over the payments.

| Bytes of log for a payment | In the clear | Encrypted | Added |
| --- | --- | --- | --- |
| Through the proxy, on one node, two runs each | 956, 958 | 1,077, 1,086 | 125, or 13% |
| Direct, with `RETURNING` on one hot account of three nodes, so that many are forwarded, one run each | 1,075 | 1,136 | 61, or 6% |

A proxied receipt is written over the last, and only the bytes that differ are logged. In the clear, the tags of one payment's reply were those of the last. Now every byte differs, which is most of the first row.
Deriving a receipt from the last one's would save that, but would show which replies are equal. Shortening the reply first, which is mostly fixed tags, would not, and has not been tried.

Encrypting 125 bytes took about 0.4 µs in a loop of a million, on a busy Xeon. A direct client's errand adds 0.3 µs to draw its key, and 44 bytes to its message. The rate of payments was not compared, since that machine's noise is far larger.
