# A parent of type `bit(n)` found no children of type `bit varying`

**Found by.** Testing.

**Cases.** `reports/wrong_orphans_under_a_bit_key.sql`, `reports/refused_keys_of_kindred_types.sql`

**How it showed.** Deletes and cascades left orphans. A key from `inet` to `cidr` was refused. One between arrays of two types was accepted, and then failed every delete of a parent.

**Cause.** The definition, the search for a parent and the search for children each chose a comparison of their own. The last spelled a cast to `bit`, which means `bit(1)`.

**Fix.** All three use `are_kin` and `compared_as`. The cast names its type in quotes, where no keyword implies a modifier. New keys between unlike arrays are refused, as in PostgreSQL. `baton check` validates the keys that have a `bit varying` column.

**Test.** sql `scripts::foreign_key_types`, which tries each pair of related types, and `leaving_partitions::the_check_names_orphans_under_a_key_of_bits`.

**Cost.** None.
