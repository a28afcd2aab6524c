# Bulky keys, wide rows and long tokens got a node evicted, or killed it

**Found by:** a tester of the SQL layer.

**Cases:** `oversized-key-harms-a-node`, `wide-union-evicts-a-node`, `escaped-literal-evicts-a-node`, `copy-null-text-kills-a-node`

**How it showed:** A role with no rights had a node evicted by a key of 1,000 numbers like `1e131071`, by the `UNION` of rows with 1,600 times one long text, or by a literal with 50 million escapes. A node of 2 GiB aborted over a key of 32 long texts, a window's wide partition key, or a `COPY` of 1,600 nulls with a long `NULL` text. 0.9.0 did the same.

**Cause:** Values share their memory, so a short statement can stand for gigabytes. And a long number is binary in memory and decimal in keys and rows, so each change of base takes milliseconds. Keys, hashes, comparisons and spilled rows were made outside the meter, and a key's length was tested only afterwards. The lexer ran under the meter, but counted nothing.

**Fix:** What belongs to one statement runs under the meter: hashing, the comparisons of operators, sorting, spilling, a GIN index's tokens, and every loop of the lexer.

What is stored can't, since a row that was just quick enough to write must never be too slow to read. So that has fixed bounds: on the digits in a row, a key, a table's partition bounds and its added columns' defaults, and on the bytes that a key is made of. A key's further parts are left out once it is far too long. `COPY`'s `NULL` text is bounded too. Reading a long number takes a quarter of the multiplications.

**Test:** `tests/cli/long_jobs/bulk.rs`.

**Cost:** A row with more than about 20 numbers of 131,072 digits, or 90 of half as many, gets `54000`. One that is stored already is still read in one stretch. A `NULL` text may have 8 KiB.
