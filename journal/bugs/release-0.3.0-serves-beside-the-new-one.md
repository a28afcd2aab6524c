# Release 0.3.0 could join a cluster of the next release, and open its data

**Found by** testing.

**Cases:** `t-proxy/release-0.3.0-serves-beside-the-new-one`

**How it showed.** A node of 0.3.0 was admitted, and served definitions whose stored meaning had changed since. So it could misread a view, or write an index wrongly.

**Cause.** Those changes raised no version, so nothing told the two releases apart.

**Fix.** The storage and peer protocols are at version 5, a folder at format 5, and a backup at format 2. Release 0.3.0 refuses each. Folders of formats 2 to 4 and backups of format 1 are still read.

**Test.** cli `errors::nothing_has_a_version_that_release_0_4_0_accepts`, which each release moves on. The tests in `formats` and `upgrade` open what the earlier releases stored.

**Cost.** All servers must be upgraded together, and there is no way back but a backup from before.
