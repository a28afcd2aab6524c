# Long keys

PostgreSQL takes a key of 2,704 bytes, and more if it compresses. A tree took 1,624, so a unique URL or token of 2 KB was refused.

| Option | Why not, or why |
| --- | --- |
| Raise the tree's limit | A node keeps both of its fences. Three keys of 2,704 bytes leave 12 of a block's 8,124, and an inner node needs four. |
| Long keys with short fences | Keys with a long common start could never be parted, so an index would take only three rows with one long value. |
| Compress keys | It loses their order, and does nothing for hashes and tokens. |
| Store the first 1,624 bytes and a hash of the whole | Chosen. Every key that could be stored before keeps its bytes, and locks and unique checks need no change. |

The price is that a scan sorts the keys that share their first 1,624 bytes. The tree's limit rose to 1,692 bytes to make room for the hash.
