# Routines and users' types in the catalog

**The problem.** Ledgers are written as functions, triggers, composite types and domains. Each had to be transactional and seen at once on every node, like a table.

**The limit.** A payment that calls a function must still send no message and read no record for the catalog's sake (rule 23). The least that a plan can pay is one look at a cached lock's version for each
thing that may change under it, and a plan that calls only built-in functions should pay nothing. The options below were weighed on paper against that, and only the chosen ones were built.

## Finding a routine

| Option | Why not |
| --- | --- |
| In the directory, beside enums | Every `CREATE OR REPLACE` would replan every statement on every node, and all bodies would share 8 MiB |
| A lock for each routine alone | A new overload, or a namesake earlier in the path, changes what a call means and touches no lock that the plan holds. Tables solve that by reading the absent names at each run |
| One version for all routines' names | All migrations would run in turn, and one role's open transaction would hold up another's |
| A lock for each name, whatever its schema | The same, among tenants that each have a schema with the same functions |
| **A lock for each name in each schema, and one for each routine** | Chosen |

Every change renews both versions, so a call by name needs only the first, once for each schema in the path. Triggers and stored SQL know a routine by OID, and need only the second.

That alone would have added a lock to every plan that calls `now()` or `count()`, since a user may overload them. So the directory lists the built-in names that have ever been overloaded, and any
other built-in name is not looked up at all. The first overload of such a name replans everything, once.

`DROP FUNCTION` first took the strongest lock on paper. But a write locks its table and then its trigger's function, and a cascading drop goes the other way, so they would deadlock. Now plans hold
`ACCESS SHARE`, new dependents `ROW SHARE` and a drop `EXCLUSIVE`: a drop waits for dependents that are being made, and for callers only at their tables.

## Telling a type from its OID

`Type` is eight bytes and `Copy`, an array is known by its element's OID, and stored records and `Parse` messages carry bare OIDs. Storing a kind beside each OID would have needed a second array variant
in every match, and the catalog wherever a row is decoded. A row type's OID is instead its relation's plus 2^30, which halves the OIDs that a database can ever hand out, to 537 million objects.

A composite type is a relation without rows, as in PostgreSQL. In the directory it would have been simpler to read, but tables' row types would have needed a second mechanism.

## Domains

A domain is not a `Type`, so no operator, index or codec knows of one. The binder wraps a conversion in one operation that holds each rule with the path to the parts that it tests.

The first version (b0d1482) refused an array of a domain whose check calls a user's function, since the evaluator remembers a call that it waited for by its place in the expression. That looked like a corner.
The first round trip of a dump showed otherwise: the table could be made and filled by a trigger, and then its `COPY` was refused, so the dump could not be restored. Each part now gets a computation of its own.

## Changing a row type

| Option | Why not |
| --- | --- |
| Store fields by position, and name them when a row is read | Scans, index builds, the checker and the threads that decode huge rows would all need the catalog |
| Refuse the change while a table stores the type | `ALTER TYPE ... ADD ATTRIBUTE` is ordinary in migrations |
| **Keep records that describe themselves, and rewrite their tables** | Chosen. It costs each stored field its name and three to six bytes, and the change a rewrite |

This makes it vital that no record with the old fields is stored afterwards. A test of two nodes found one way: `Bind` read a parameter by the row type that its session had last seen, the insert then waited for
the `ALTER TYPE`, and stored the old names. `Bind` now takes the type's lock first.

Stored SQL records which fields it reads, so dropping one finds its views as dropping a column does. It can't yet be shown with a field's new name, so such a rename is refused.

## Many routines

`pg_dump` asks `pg_proc` about each function in turn. With 3,000 functions, 1,500 tables and 1,500 triggers, `pg_dump --schema-only` took 28.5 s while each question computed the whole table,
and 1.2 s with a look-up by key, which was the only change that concerned it. Each is one run of a development build on a busy machine. `DROP SCHEMA ... CASCADE` of the same took 2.9 s.
