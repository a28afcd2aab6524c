# Every release called itself 0.1.0

**Found by.** Reading a build's output.

**Cases.** `baton --version`

**How it showed.** The programs of 0.2.0 and 0.3.0 said 0.1.0, as did `server_version` and the name of the release archive. An operator couldn't tell which steps of an upgrade applied.

**Cause.** The workspace's version was never raised.

**Fix.** It is now the changelog's newest.

**Test.** cli `day_to_day::the_program_calls_itself_by_the_changelogs_newest_release`.
