# An addition was offered again for ever, with no wait

**Found by:** the simulator, with `--seed 9103515 --workload reservable --block-servers` at 59c682ee. Testing traced it.

**How it showed:** Virtual time stood still. On a real node a worker would spin.

**Cause:** A post said that a lock barred the addition, and its turn in the line said that it depended on an adder which had ended. Each answer led to the other try, and reset the count of waits. Nobody asked for the fold that would have settled it.

**Fix:** One count and one clock cover all of an addition's doubts, so it takes the lock after 32. It pauses before each repeat, and always asks for a fold.

**Test:** `crates/sql/tests/sessions/additions/waits.rs`: `an_addition_behind_a_stale_sign_and_an_unfolded_commit_comes_to_an_end`. It also passes without the fix, so no test shows the spin yet.

**Cost:** More rounds of folding while an addition is in doubt.
