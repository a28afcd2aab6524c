# Commits stop for eight seconds after two short faults

**Found by.** `baton-sim --seed 320155 --block-servers` at `92775a33`. It was 1 of 800 fresh seeds.

**How it shows.** A node freezes for 7 ms, and then a block server loses power for 260 ms. From then on, statements that lock rows wait, some for 8.0 s, and `Progress` fails. They all go on after that.

**Cause.** Not traced. The round figure suggests that a timeout ends it.

**Open.** It has no test.
