# Leads about `baton follow`

They come from the tester who tried to break its fixes. None has been followed up, and none has a case.

| Lead | How it is known |
| --- | --- |
| The cut-over doesn't compare `NOT VALID` on a domain's check. | Seen once, and [a known issue](cut-over-misses-a-precedence.md) |
| Nor does it compare a membership in a superuser role, or in `pg_monitor`. | Seen once |
| Two first runs into one cluster at once race on `CREATE ROLE postgres`, and one is refused. | Seen once |
| `back::open` vouches for tables as they are at the tidying, which may be long after the cut-over. | By reading |

That tester did not try late commits and slots, the promotion's script, kills within `--finish`, several nodes or the proxy.
