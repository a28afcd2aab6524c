# Least privilege with no superuser

A security review would have refused 0.8.0: only a superuser could add a user or watch the cluster, and a role read a whole table or none of it.
Column grants, grant and admin options, `CREATEROLE`, `security_barrier`, the predefined roles, `REASSIGN OWNED` and `DROP OWNED` follow PostgreSQL 15.
All of it is decided while a statement is bound, so a prepared payment does no more work.

## Where a column's grants are kept

| Option | For | Against |
| --- | --- | --- |
| In each column, as PostgreSQL does | Dropping a column drops them | Outlines have no columns, so `DROP ROLE` would read every definition. `LIKE` and partitions copy columns, and would have to clear them. |
| **In the table's own list, with a position** | Owners, `DROP ROLE` and outlines need no new code | `DROP COLUMN` must remove them. 0.8.0 would read one as a grant on the table, so they wait for level 3. |

## Holding a query to its columns

The binder already marked each slot that a name resolves to, so the short way was to check those marks at the end. It fails open: `JOIN ... USING`
set no mark, and two columns of a view can share one slot. Instead a column that the role lacks is *withheld*. Its name stands for a slot that nothing fills, and
a mark on that slot refuses the statement. A forgotten mark can then give no value.

One wrong guess: `SELECT id, secret ... GROUP BY id` got `42803`, since a withheld column no longer follows from its table's key. The refusal now takes that error's place.

## Who may hold a lock

A `GRANT` by a role with no grant option only warns, so it must not hold the table's lock until its transaction ends. It takes none. For the same reason a role's
admin doesn't lock the directory. Its grant is postponed to its commit, which fails if another transaction has closed a cycle or [taken its right](bugs/revoked-admin-comes-back.md) meanwhile. `CREATEROLE` is close to a superuser in
PostgreSQL 15, and does take that lock.

## Barriers

Row security already had a test for conditions that can neither fail nor have an effect. A barrier view stays apart from its reader, and only such conditions enter it, so a key still finds its index.
Two passes could have undone that. A condition on a view's column such as `number::int` fails once that column is written out in it, so those stay outside too. The second round of merging writes
an outer row's expressions into a join's inner side, so it now passes over barriers.

## Where PostgreSQL is not followed

- Its `DROP OWNED` lets a role take itself out of another's restrictive policy. Here that takes the table's owner.
- Its `REVOKE` with no grant option warns once for each column, system columns included. Here it warns once.
- Its `DROP OWNED BY a, b` fails with `XX000` if a's default privileges name b. Here it works.
- It refuses an upsert by a member of `pg_write_all_data` that was also granted `UPDATE`, but not `INSERT`. That was the one difference in 300 seeds of `baton-compare rights`, which met it twice.
