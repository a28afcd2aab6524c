# An upgrade changed the type of `client_addr` in stored views

**Found by:** testing.

**Cases:** `upgrades/client-addr-changes-its-type`

**How it showed:** Under 0.7.0, a view of 0.6.0 that listed sessions from unknown addresses listed all of them, and views with `LIKE` or `coalesce` failed.

**Cause:** The column became an `inet`, and stored text reads a system column as the type that it has today.

**Fix:** A definition in an earlier release's format marks its use of `pg_stat_activity`, and keeps the mark when it is saved. Such text reads `host(client_addr)`, and is dumped so. A view that 0.7.0 has saved again, as for a `GRANT`, has nothing that shows its age, and must be made again.

**Test:** `tests/cli/built_ins.rs`: `a_stored_view_goes_on_reading_a_clients_address_as_text`. `tests/levels.rs`: `released_columns_of_system_tables_keep_their_types`.

**Cost:** One more field in a stored view. It is written at level 1 too, since 0.7.0 ignores it and then reads the view as it always has.
