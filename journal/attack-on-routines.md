# An attack on routines, triggers and users' types

A model that wrote none of the code read it for shortcuts, and then ran the same SQL on three nodes and on PostgreSQL 15. Nearly every find needs two features at once.

## Finds

All are fixed. The tests are in `crates/sql/tests`: `sessions/frames*.rs`, `scripts/code_*.sql` and `scripts/domains.sql`.

| What happened | Cause | The rule now |
| --- | --- | --- |
| An ordinary role's trigger ran as the superuser who sent `REINDEX` or `ALTER TABLE`. That role could also set the superuser's search path. | An index's function ran as the table's owner, but could defer a trigger to the commit, or change a setting. | Such code only reads, and its settings end with it. |
| A volatile body learnt of a commit from a sequence's row, and then didn't see it: 1,546 stale reads around 100 commits. | Reads shared a snapshot unless something on a list came between them. | [Each takes its own](#why-reads-no-longer-share-a-snapshot). |
| A function in `USING` or in a new column's default saw its table as empty, so that NULL was stored. | The new, empty trees were saved before they were filled. | Such a read gets `0A000`. |
| A function in `USING` deleted a parent, and its children stayed. | Only direct writes to the table were refused, and not a foreign key's. | Both get `55006`. |
| After a procedure's `COMMIT` and another session's `DROP COLUMN`, `r.b` gave the value of `a`. A dropped column's value could pass to a new one. `FOREACH` stored a row of the wrong type, whose readers lost their connections. | Rows in variables were refitted by their fields' names, and only after the body's own DDL. | Whatever may change a type notes its former columns, and rows follow by position. One that loses a value gets `0A000` when it is read. |
| A held cursor, or a parameter of `EXECUTE`, carried a row past `ALTER TYPE` and into a table. | Neither counts as a use of the type. | `0A000`. |
| A default or a view with a composite literal stored what a field's domain forbids. | Stored text gives a literal its type with no conversion, and conversions made the checks. | The literal is checked. |
| A `SET` clause wrote in a read-only transaction, or showed `serializable` at read committed. A handler could hide a change of level too. | They changed the settings and not the transaction. | They pass the checks of `SET TRANSACTION`. |
| `pg_typeof(f())` didn't call `f`. | The binder dropped the argument. | It is computed. |
| `SELECT f(k) ... FOR UPDATE` gave other rows when `f` changed the row that came next. | Columns were computed after the lock, and so not for rows that it skipped. | Volatile ones come before it, and again after a re-check. |
| `READ ONLY` outlasted the block with handlers that had set it. | Only a client's `RELEASE` ended it. | Any savepoint's release does. |
| A `BEFORE` trigger undid a cascade in a row of its own transaction, with no `23503` (seed 328 of `baton-compare code`). | An unchanged key was never checked. | It is, where a trigger could have undone an action. |
| `OUT r record` in plain SQL got `42P13`. | Outputs were held to the rule for inputs. | It works. |

## Why reads no longer share a snapshot

Sharing made a read by key in a loop [about twenty times quicker](interpreter.md#speed). It is right only if nothing between two reads can tell of a later commit. The list of such things
lacked sequences' rows and the system views, and each new feature would have had to join it. A miss is a silent wrong answer, so the sharing was taken out.
A read by key of a row that its transaction has locked or written still needs no snapshot. To get the rest back, a read by key could take the row's latest version.

## What held

| Trial | Result |
| --- | --- |
| 812 races of two statements on two nodes, at read committed and repeatable read: moved keys, upserts, cascades and deferred triggers, with one side paused in its `BEFORE` trigger or not | 803 gave PostgreSQL's answers, rows and triggers' log. The other nine are the first two leads. |
| 3,302 calls by two ordinary roles at all three levels, direct and through the proxy, with nine kills of nodes. Each paid to or from one hot account through `SECURITY DEFINER`, a handler, and `BEFORE` and deferred triggers. 416 were procedures that commit and roll back. | No payment was lost, doubled or half made, and no notice lost or repeated. Each procedure left a prefix of its commits. The same load with no kills held too, and the nodes counted 1,265 errands in 2,721 calls. |
| 1,000 pipelines of three statements, among them procedures that commit, roll back or raise `40001`, and functions that raise `57P01` | PostgreSQL's answers, both direct and through the proxy. |
| 30 timeouts spread over a block that inserts 15,000 rows and its handler's undo, under a savepoint | Twelve statements failed and left nothing. The others were whole. |
| Eight changes of privileges, owner and `SECURITY` on another node, under a prepared call | Each counted at once. |
| `ALTER DOMAIN ... ADD CHECK` against open writers, new tables and running bodies | One of the two failed each time. |
| DDL from triggers within cascades; endless recursion through functions, triggers, domains, defaults, cursors and `EXECUTE` | Refused, or as in PostgreSQL. No node stopped. |

## Leads

- With a `BEFORE` trigger, an update of a key takes its strongest lock only after the trigger. A child can be inserted meanwhile, and then counts as having come first.
- At repeatable read, an upsert whose key has been deleted since the snapshot gets `40001`, where PostgreSQL inserts.
- If an index's function is replaced by one with other results, statements get `23505` or `XX001` until `REINDEX`, and `baton check` names the index. PostgreSQL promises nothing there.
- The upgrade that computes generated columns anew doesn't run a table's functions as its owner. No release has stored any yet.
