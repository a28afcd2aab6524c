# How views and expressions are stored

## The problem

Version 0.1 stored a view, a default, a check or an index expression as text with qualified names, and bound it again for each
statement. Every input of the binder that the text did not pin could then change its meaning:

- A `*` in a subquery took in a new column, and a new column captured a name that had meant an outer query's.
- A table that shared its name with a `WITH` query was left unqualified, so the reader's `search_path` chose it.
- A literal took its type from its column, so `cents <= '500'` compared text after the column became `text`.
- A label inside an array literal did not follow a rename.

Each had been patched where it was seen, by rewriting text at each rename and by probing literals with parameters. The list had no end.

## The options

None of this is on a payment's path, since plans are cached, so the options were judged by reasoning and not timed.

| Option | Why not |
| --- | --- |
| Store the bound plan, as PostgreSQL stores its query tree. | The plan is the planner's and the executor's working format. Each change to it would need a migration, and `pg_dump` would need a decompiler. |
| Print canonical SQL from the bound plan. | The plan has lost the query's shape: `BETWEEN`, `USING` and select lists are gone. Views would be shown in a form that nobody wrote. |
| Store the syntax tree. | It ties the catalog's format to the parser, and pins nothing by itself. |
| **Store the text with the binder's answers.** | Chosen. |

## The choice

While a definition is made, the binder records under its byte range each relation (by OID, with the columns that it had), each enum,
and each literal's type and value. Later it is given those answers and asks nothing by name. The text never changes, so a rename
touches no other definition, and the same marks let the catalog show the text with today's names.

What stays late-bound is what PostgreSQL leaves so: a table's whole row has the columns that it has now, and operators are chosen
again when a column's type changes. Functions and operators are still found by name and argument types, so a release that adds an
overload must not change which one existing calls get.
