# Not a bug: a cancel that seemed lost had come after the commit

**How it showed.** A trial restarts a node, freezes storage with `SIGSTOP`, sends a pipeline for two rows and cancels it. Once, on a busy machine, the pipeline waited for storage and then committed.

**Cause.** The trial takes it that the pipeline is still fetching its rows. Two things can give it those rows, and it then reaches its commit, which no cancel can take back:

- One thread takes a `SIGSTOP`, and the others serve on until that one gets a core. At a load of 100 on 32 cores, threads were still running after 28 of 36 signals.
- A node samples its tables for the planner 5 s after it starts, which caches some of their leaves.

**Evidence.** Each statement was made to return `clock_timestamp()`. Of 72 pipelines, with and without a wait for the freeze and for that sample, 67 got `57014`. Five committed, and each of those had ended its last
statement before its cancel was sent. A pipeline and a cancel that both arrived while the node itself was frozen gave `57014`, three times of three.

**Test.** `a_cancel_that_comes_while_a_pipeline_fetches_its_blocks_stops_it` is simulated, and has neither race.
