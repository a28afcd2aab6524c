# A commit in one tick and one append

## The problem

On sixteen machines at 40,000 a second, a transaction waited 37 ms for its commit and 11 for its snapshot, where a round trip took 6.5. With a mirror down it waited 69 and 20.
