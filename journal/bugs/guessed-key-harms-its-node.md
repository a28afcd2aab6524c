# A guessed key got its node evicted, or ended its session

**Found by:** the tester of shortcuts.

**Cases:** `shortcuts/guessed-key-evicts-its-node`, `shortcuts/guessed-key-ends-its-session`

**How it showed:** A function checks a width, and then pads 16 keys to it. After a dozen good calls, a width of 60 million held the worker for 4 to 10 s,
and the node was evicted. Another function assigns its `text` to a `json` variable. An empty text got `XX000` and a closed connection in place of `22P02`.

**Cause:** To route a call, the node computed the keys of the statements that it expected, with any function, before the routine's own checks.
It dropped the meter's refusals and went on to the next key. And it took an argument for an inner variable if both were the same variant of `Value`,
so unchecked text reached code that trusts `json`.

**Fix:** `is_guessable` allows 32 terms, small parameters and constants, and a short list of operations whose cost follows their inputs. A turn that has
computed for 20 ms guesses no more. `is_of_type` takes an argument only if it is a valid value of the inner parameter's SQL type.

**Test:** `no_huge_key_is_guessed_for_a_call` and `an_argument_is_not_guessed_to_be_a_value_of_another_type` in `tests/cli/long_jobs/crowds.rs`.

**Cost:** A key made by another function, such as `lpad`, is not foreseen. Nor is a routine's key of the types `inet`, `name`, `real` or `bit`.
Such transactions are followed as they run instead. Their speed was not measured.
