# A copy's block server ended the original's root for good

**Found by.** The tester of block servers.

**Cases.** `block-servers/copys-block-server-condemns-the-root`

**How it showed.** One start of a copy's block server with the original's `--storage` made the original's root call itself an older copy. Only a backup was left.

**Cause.** A server showed its witnesses to any root whose map listed its folder. A copy's folder is listed, and has seen runs that the original never had.

**Fix.** `slices/kinship.rs` first compares the witnesses with the mirrors' reports, which changes nothing. A folder that disagrees may accuse the root only if it last served at the map's address and reaches the root's record of it. Otherwise its server exits. A database's ID would not have done, since a lone root's copy keeps it.

A root that has never run with its own copy of that folder, and lists the very address at which the folder served, can't be told from one that was rolled back. It is still doubted.

**Test.** storage `slices::twins`: a wrong `--storage` and a wrong `--dir`, with one replica and with three.

**Cost.** A block server's control record has a new field from level 2 on. A start asks the mirrors once more.
