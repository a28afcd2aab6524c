# `baton finalize` overlooked an old archive and a dead block server

**Found by.** A trial of a rolling upgrade from 0.7.0.

**Cases.** None.

**How it showed.** An archive of 0.7.0 exited once the level was raised, and left a gap. The level was also raised half a second after a block server had died.

**Cause.** Nothing knew an archive's release. A block server counted by any check-in of the last 2 s.

**Fix.** A mirror notes the levels from the handshake of each hold's owner, and refuses to raise the level past any of them. A hold that it has only read from disk counts as too old until it is renewed. `finalize` waits for a check-in of each block server from after its own start.

**Test.** cluster `levels::the_level_is_not_raised_while_an_older_program_follows_the_logs` and `levels::the_level_is_not_raised_on_the_last_word_of_a_block_server_that_has_died`.

**Cost.** `finalize` waits for the next check-ins, and for up to 35 s until an old archive's hold has lapsed. At first it refused during that time, which failed a scripted roll that had just replaced its archive. `levels::an_older_program_that_has_stopped_following_is_waited_out` covers the wait.
