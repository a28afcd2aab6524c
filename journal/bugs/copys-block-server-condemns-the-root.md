# A copy's block server ended the original's root for good

**Found by.** Tests of block servers.

**Cases.** `block-servers/copys-block-server-condemns-the-root`

**How it showed.** One start of a copy's block server with the original's `--storage` made the original's root call itself an older copy. Only a backup was left.

**Cause.** A server showed its witnesses to any root whose map listed its folder. A copy's folder is listed, and has seen runs that the original never had.

**Fix.** `slices/kinship.rs` first compares the witnesses with the mirrors' reports, which changes nothing. A folder that disagrees may accuse the root only if it last served at the map's address and reaches the root's record of it. Otherwise its server exits. A database's ID would not have done, since a lone root's copy keeps it.

That left a root that had never run with its own copy of that folder, and listed the very address at which the folder had served. So the folder now also keeps the addresses at which it last reached its root, and accuses no root elsewhere.

If the copy's root had the original's addresses too, every byte and address is as after a rollback of the root, which must be stopped. Below level 2 a folder keeps no addresses.

**Test.** storage `slices::twins`: a wrong `--storage` and a wrong `--dir`, with one replica and with three. `a_copys_server_that_has_served_at_the_originals_address_only_exits` catches the planted `slices-accuse-a-root-elsewhere`. `rollbacks::a_lone_root_that_was_rolled_back_at_its_address_is_stopped` guards the other side.

**Cost.** A block server's control record has two new fields from level 2 on. A start asks the mirrors once more. A root that is rolled back and moved at once is stopped only [from level 4 on](older-root-outvotes-its-witness.md).
