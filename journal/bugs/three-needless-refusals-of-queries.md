# An unread aggregate, an enum's cast as a call, and a retyped `serial` were refused

**Found by.** A comparison with what migration tools and views do in PostgreSQL.

| How it showed | Cause | Fix | Test in `crates/sql/tests/scripts` |
| --- | --- | --- | --- |
| A view's unread `avg(cents / items)` gave `22012`. | Pruning kept every aggregate and window call. | It drops the unread ones that aren't volatile. | `query_evaluation.sql` |
| `"Review"('open')` gave `42883`. | Only built-in types could be called. | A call that names no function may name an enum. Stored text follows its renames. | `stored_meaning.sql` |
| A `serial` couldn't become `varchar`. | The change was refused, although a default is assigned like any value. | It is refused only if `bigint` can't be assigned to the type. | `retyped_meaning.sql` |
