# A forwarded transaction reset a setting to its present value

**Found by:** tests of forwarded calls, before any release.

**How it showed:** After `SET app.tenant = 'acme'`, a forwarded `set_config('app.tenant', NULL, true)` left `acme` in force, so a policy showed that tenant's rows. And a custom setting that only a forwarded routine's `SET` clause had named stayed unknown to the session.

**Cause:** A guest gets its session's present values, and took them for those of the log-in. Only `set_config` checked for a new name.

**Fix:** A guest's settings know that they are a guest's. The one function that changes a setting hands the errand back for a reset or a new name, whoever calls it. A reset also keeps a call from departing.

**Test:** sessions `unforwarded::settings_are_reset_and_named_as_on_its_own_node`.

**Cost:** A session's first call of a routine whose `SET` clause names a custom setting runs on its own node.
