# Open: the audit's waits still pass 5 s now and then

**Found by.** The project's audit.

**Cases.** `tests/audit/storm.py --storage-servers 3 --seconds 120 --seed 1`

**How it showed.** At 38dea13, on a busy machine, 41 of 122,274 transactions waited over 5 s. Eight cores of its own did not cure that.
Nearly all were pipelines on one row, which about 45 clients want and which changes hands 15 to 30 times a second.

**Cause.** A build that traced each transaction's waits showed several.

1. A pipeline whose turn had come found that another of its leaves had left. It gave up its place and its claim to gather again, up to 64 times.
2. Each new head of a gate had to be overtaken four times before it became urgent.
3. A crowd that was let through a gate left it, and those who came back had lost their passes. They waited another round of the nodes.
4. So did the rest of a node's turn, when another node took the row in the middle of it.
5. An errand that came back undone, after 1.5 s or with its home's death, began again at the back.
6. The row's holder spent two fifths of its time in the queue for its next row, and a third behind others for the ledger's leaves.

**Fix.** [Slow queues](../../docs/hot-rows.md#slow-queues) has the rules. A first version let the leaders of a queue keep leaves that were on
their node already, which starved other nodes. Two of the old tests caught that. A tester found [a needless deadlock](false-deadlock-beside-a-key-sharer.md).

**Cost.** Not measured here. In the simulated test below, fairness takes about 6% off the payments.

**What is left.** Ten runs of ten passed before the needless deadlock was fixed, with longest waits of 2.7 to 4.4 s. One of four failed after that.
Eight of its nine stalls began around two rewrites of the table, which took 2.2 s, and ended during a mirror's rebuild. That run was not traced.
The deadlock's fix brings cause 4 back for a row that has sharers, which may have had a part. A wait is also as long as its queue takes, so
a slower machine fails more often.

**Test.** `crates/transactions/tests/transactions/turns.rs` has causes 1 and 6, and a crowd like the audit's, which waited 6.8 s before.
Causes 2 to 4 have only that crowd. `time_spent_at_the_home_counts_in_the_queue_on_its_own_node` in `crates/sql/tests/sessions/errands.rs` has cause 5.
`streams_of_blockers_of_both_ranks_leave_turns_to_each_other_and_to_the_rest` in `crates/cache/tests/cache/transfers.rs` has the master's side of 6.

## Every run

Each had 100 clients and eight cores to itself. Other work shared the disk, and kept the other 24 cores at a load of 10 to 160. No run broke any
other promise. None was made on fewer cores. The traced builds are 388f378 with parts of the fix.

| Code | Storage servers | Seed | Seconds | Transactions | Over 5 s | Longest, s |
| --- | --- | --- | --- | --- | --- | --- |
| 388f378 | 3 | 1 | 120 | 99,599 | **40** | 8, the limit |
| 388f378 | 1 | 1 | 120 | | **19** | |
| Traced, no fix | 1 | 1 | 50 | 57,361 | **4** | 5.5 |
| Traced: 1 in part, 2, and longer errands | 1 | 1 | 50 | 61,839 | 0 | 4.6 |
| Traced: 1, 2, and longer errands | 1 | 1 | 50 | 66,474 | 0 | 3.0 |
| The same | 3 | 1 | 70 | 74,348 | **5** | 5.2 |
| The same, to watch the processors | 3 | 1 | 25 | Not read | | |
| The same, with 5 and 6 | 3 | 1 | 40 | 44,082 | 0 | 3.7 |
| The same, but 6 for rows only | 3 | 1 | 40 | 35,912 | **3** | 5.7 |
| Traced: 1, 2, 5 and 6 | 3 | 1 | 40 | 45,991 | 0 | 2.9 |
| The same | 3 | 1 | 120 | 122,402 | 0 | 3.8 |
| The same, with a compiler on its cores towards the end | 3 | 2 | 120 | 120,375 | **25** | 7.3 |
| The change of 50df556, on 6124432 | 3 | 1 | 120 | 142,149 | 0 | 4.2 |
| | 3 | 2 | 120 | 154,533 | 0 | 3.4 |
| | 3 | 3 | 120 | 162,787 | 0 | 4.4 |
| | 3 | 4 | 120 | 139,841 | 0 | 4.0 |
| | 3 | 5 | 120 | 123,512 | 0 | 3.6 |
| | 1 | 1 | 120 | 183,705 | 0 | 2.7 |
| | 1 | 2 | 120 | 180,278 | 0 | 4.0 |
| | 1 | 3 | 120 | 213,019 | 0 | 2.8 |
| | 1 | 4 | 120 | 143,450 | 0 | 3.8 |
| | 1 | 5 | 120 | 182,514 | 0 | 3.9 |
| With the deadlock's fix | 3 | 1 | 120 | 136,177 | 0 | 3.3 |
| | 3 | 3 | 120 | 132,994 | **9** | 6.6 |
| | 1 | 2 | 120 | 159,164 | 0 | 3.4 |
| | 3 | 4 | 120 | 163,090 | 0 | 3.6 |
