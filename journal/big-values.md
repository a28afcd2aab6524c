# Updating a row beside a big value

## Problem

A big row was one value in overflow, so changing an integer logged and stored a megabyte.

## Options

| Option | Verdict |
| --- | --- |
| Each big column in overflow, with a pointer in the row | Every reader of rows would have to wait for blocks, and the transaction layer would have to know columns in order to free them. |
| A version is a recipe of new bytes and ranges of stored values | **Chosen.** Rows stay opaque, stored rows need no conversion, and small rows take the same path as before. |

Updating an integer beside 1 MB now logs 259 bytes. The update still reads the megabyte.

Values have no owners or counts. Versions that share one are neighbours, so it is freed when the last of them leaves the cell. The
exception is a transaction's shelf, whose values are checked against the cell once the transaction has ended.
