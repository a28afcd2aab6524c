# The grammar of routines, triggers and PL/pgSQL

**The problem.** Every open-source ledger that was tried needs PL/pgSQL. The binder, the catalog and an interpreter all start from the same trees, so those came first and alone.
`baton_syntax::code` reads the statements, and `baton_syntax::plpgsql` the bodies. `parse` reads such a statement in full and then refuses it by name. To carry one out, give `Statement` a variant at that line.

## Choices

| Question | Chosen | Set aside, and why |
| --- | --- | --- |
| SQL inside a body | Kept as text, which ends at the first of some words outside parentheses, as in PostgreSQL. An expression gets `SELECT` before it. | Reading it with the expression grammar. `x := sum(a) FROM t` is valid, and a branch that never runs may hold SQL that Baton lacks. |
| Checking that SQL | Its syntax at once. `0A000` waits until it runs. | Refusing the routine, which would stop a schema for a branch that is never taken. |
| Variables | Left to the interpreter. Only declared cursors are tracked, since `FOR r IN c` needs them, and labels, so that `EXIT` is a depth. | Resolving them here, which needs the arguments, the kind of trigger and the catalog. |
| Names of conditions | Kept as names. | A table here, since `SqlState` should own it. |

## The check against PostgreSQL 15

Every such statement in PostgreSQL's regression SQL, 2,813 of them, and about 21,800 copies with one token dropped, added or replaced, went to both parsers, once.

- None of the originals that PostgreSQL accepts got `42601`. 95 got `0A000`, and 76 of those have transition tables.
- Six damaged copies were refused that PostgreSQL accepts. The one that was read is `x := ;`, which is left so.
- About 410 were accepted that PostgreSQL refuses with `42601`. Some 275 have a body in SQL, which is not read here. Of the rest, those that were read are mostly for the interpreter to refuse: an unknown variable, `RETURN` with or without
  a value against the routine's result, a cursor's arguments, and damage behind a clause that Baton lacks. A keyword such as `int` passed as a routine's name, which is mended.

## Still to read

`VARIADIC` in a call, `GRANT EXECUTE`, `ALTER TABLE ... ENABLE TRIGGER`, `ALTER TYPE ... ATTRIBUTE`, transition tables and event triggers belong to trees that are carried out today, or come later.
