# An upgrade set aside a sound index whose function needs its schema on the path

**Found by.** Tests of the guard of indexes on functions.

**Cases.** `repairs/roll-ends-inserts-in-a-schema`

**How it showed.** From the first new node's start, and after `baton finalize` too, every insert into a table with such a unique index got `55000`.

**Cause.** The application set `search_path` in its sessions. The check ran the function with the database's path, and took its error for a disagreement.

**Fix.** If a name is not found, the check goes on with the schemas of the table and of the index's functions at the end of the path. A function that needs other settings of its sessions must still get them as defaults of the database or the owner.

**Test.** sql `rolls::a_unique_index_whose_code_needs_its_schema_on_the_path_takes_keys_throughout_a_roll`.

**Cost.** None.
