# Start-up options keep a backslash

**Found by:** tests of suspected faults.

**Cases:** `suspects/options-keep-a-backslash`.

**How it shows:** `options=-c app.tenant=o\'neil` set a tenant with the backslash in its name.

**Cause:** Only a blank and a backslash were unescaped.

**Fix:** One pass reads the words. A backslash escapes any character, and only ASCII's blanks part them.

**Tests:** sessions `settings::a_backslash_escapes_any_character_of_the_startup_options`.

**Cost:** None.
