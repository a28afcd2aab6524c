# A guesser of passwords had others at its address refused

**Found by:** a review of what the manual admits.

**Cases:** none.

**How it showed:** While some connections sent wrong passwords for a user, an application at the same address got `28000` with the right one.
A pool that still has an old password does the same. Also, by reading: those who waited kept their turns in a storm of log-ins, and once
65,536 clients of proxies had logged in, no later one was spared.

**Cause:** The address and the user had one debt, and those who waited for it raced three times for one look a second.

**Fix:** A log-in that looks like an earlier success has its own debt. The others wait in line, for up to 30 s, and give up their turn.
A new success replaces an old one in the table. [The journal](../log-ins-and-audit.md#the-brake) says why no more can be spared.

**Test:** `crates/pgwire/tests/protocol/guesses.rs`, and `a_guesser_gains_nothing_by_new_looks_and_little_by_those_of_others` in `crates/pgwire/src/brake.rs`.

**Cost:** A guesser who shares an address with applications, and imitates them, gets up to five tries a second in place of one.
Beside over 30 such connections, the application that they imitate is still mostly refused.
