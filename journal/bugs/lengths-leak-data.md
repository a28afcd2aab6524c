# The lengths of encrypted messages depended on the data

**Found by:** a review of `docs/security.md`, which listed it as a limit.

**Cases:** None.

**How it showed:** Someone who wrote rows beside a secret and watched the network could learn how alike the two were. Three messages of 8 KiB took 532,
4,628 and 8,212 bytes on the wire.

**Cause:** Messages over 512 bytes were compressed with LZ4 before they were encrypted. Padding to 512 bytes only makes a guess take more tries.

**Fix:** Nothing is compressed between Baton's processes.

**Test:** `a_frames_length_says_nothing_of_what_its_message_holds` failed without the fix. It replaces the test of the compression.

**Cost:** More bytes between machines, and less processor time. Compression [had raised throughput](../scale-out.md) by 23% on 2 machines and 7% on 13,
with uniform keys and rows that are mostly padding. The change itself has not been measured.
