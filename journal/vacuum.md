# What a dead node leaves behind

## Problem

A value in overflow and the cell that refers to it change in separate log records, and the list of values to free is in memory. So
a crash leaked values until their table was dropped. Rows that the dead node had deleted stayed until a scan passed over them.
The simulator shows how common that is: the vacuum finds about three lost values in each seed.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| A durable list of values in doubt | A reference is dropped under a leaf's pin, where nothing can wait for the list's block. Listing each value when it is superseded would add two tree writes to every update of a big row. |
| The cell keeps dropped references until they are freed | It changes the hottest format, and they would still wait for a scan. |
| Mark and sweep | It needs memory for every value, and cannot tell a lost value from one that is about to be stored. |
| A label on each value, and a slow pass after a death | **Chosen.** It costs one small entry for each value, and nothing for other rows. The same pass removes the deleted rows. |

The label names the row and the storing transaction, so each value is judged by itself. The pass also backs up a living sweeper,
whose list of values used to grow without limit behind a long snapshot.

Its price is that any death leads to a read of the whole database, at 8 MB a second or less: three days for 2 TB.

## A pass that never ended

The pass began again with each oldest member. So a database of 2 TB whose nodes are restarted weekly would never have had its later trees visited. The place is now one
entry in a system tree, and the pass goes round in a circle. Members take pieces by moving that entry on, and no list of claims is needed, since whatever loses a piece also asks for a new lap.

On eight machines under load, each did about 100 leaves a second, far below its limit of 500, because a leaf that it tidies costs several round trips. Sixteen would need two days for 2 TB.

It still reads everything, where the job is far smaller. The dead log names every leaf that a short transaction can have littered, some 100,000 of 250 million. But older litter needs a durable mark before the log is trimmed past it,
and the masters' lists would have to outlive a second death. That was not built.

## Reading only what was littered

In the run at 2 TB, a pass was under way throughout, over tables from which nothing is ever deleted. Now a life stores one mark for each large tree in which it deletes, uses overflow or makes a large transaction, and the pass skips the rest.
A mark for each range of keys would spare more, but random deletes would soon mark them all. What is left unvisited is at most the open small transactions of each death.
