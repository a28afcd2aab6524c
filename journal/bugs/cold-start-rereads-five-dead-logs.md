# A cold start with five dead logs that don't fit took ten seconds

**Found by:** simulator seed 918180975983, at aac200e and 1863ede. It was the one failure among 2,400 fresh seeds.

**How it showed:** After a power cut and the replacement of a mirror, nodes served only after 8.7 s and replayed for 11 s. The run allows 10 s, and then fails as `stuck giving up a mirror`. Nothing was seen to be lost.

**Cause:** Counted, and not proved. One reader had three dead logs, of 2 MB together, with the simulator's tiny memory for copies. Parts of dead logs were read 22,553 times for 188 blocks replayed.
That is the README's known issue of logs that don't fit. A narrower window of replay changed nothing. Whether 234857e is as slow in this state is not known.

**Open.** The seed is its only test. Having storage answer with one block's changes in a log would end the rereading.
