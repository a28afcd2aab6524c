# What the repairs cost

`18f433c` against `52ebf06`, alternately and three times each, on an otherwise idle machine with 32 cores. Both were built with
`CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`. The first four rows are `baton bench --accounts 4000000` against
`baton up --cache 2GiB`. The last two are `baton bench failover --accounts 1000000 --cache 1GiB --rate 10000 -c 1000 --repeat 4 --warmup 5 --down 1`.
The books were correct in every run.

| | `18f433c` | `52ebf06` |
| --- | --- | --- |
| Loading, and 1 s of work, in s | 13, 11, 11 | 12, 12, 12 |
| `-c 512`, 35 s, a second | 63,844, 67,315, 65,830 | 65,301, 64,241, 64,945 |
| `-c 512 --skew 0`, 20 s, a second | 67,704, 65,972, 70,956 | 67,886, 69,125, 70,256 |
| `-c 64 --skew 0 --stepwise`, 8 s, a second | 24,909, 25,776, 25,973 | 23,945, 23,803, 23,094 |
| A survivor's wait after a kill, median, in ms | 36, 35, 42 | 46, 38, 42 |
| The same, worst of four | 80, 87, 71 | 82, 88, 83 |

Transactions that are sent statement by statement lost 8%, by the medians. Which repair costs that was not measured. Each statement now reads
the cells of its definitions again, and takes its snapshot as it starts. Pipelines and the pause are within the old range, but the longest wait
of the skewed load rose, from 67 to 93 ms to 98 to 109.

Not measured: the end of compression, which these runs on loopback never used, and the shorter log on a slow disk or on many machines.

A cost in availability: when a mirror's older folder is found out while another mirror is down, the other two go on in a new epoch, which ends every
node's life. Running nodes used to read on.

## With the later repairs

`18f433c` against `e06a44b`, built and run in the same way, but shorter: the failover had `--repeat 3 --warmup 3`. Each cell lists the runs in their order.
The machine was virtual, and its host was busy at first. Its cores waited for the host for 24, 149 and 1 s in all during the runs of `18f433c`, and for 120, 2 and 0 s during
those of `e06a44b`, which explains the worst run of each. The books were correct in every run.

| | `18f433c` | `e06a44b` |
| --- | --- | --- |
| Loading, in s | 9.8, 11.6, 9.3 | 11.9, 11.2, 10.0 |
| `-c 512`, 12 s, a second | 59,483, 35,901, 67,708 | 44,703, 61,398, 65,031 |
| `-c 512 --skew 0`, 8 s, a second | 63,818, 37,383, 76,457 | 51,112, 65,776, 68,928 |
| `-c 64 --skew 0 --stepwise`, 6 s, a second | 23,645, 12,091, 24,639 | 13,560, 22,877, 26,996 |
| `-c 64 --stepwise`, 6 s, a second | 16,891, 8,537, 17,273 | 10,642, 16,793, 18,348 |
| A survivor's wait after a kill, median, in ms | 60, 63, 38 | 70, 34, 33 |
| The same, worst of three | 106, 94, 93 | 101, 104, 79 |

Every median of `e06a44b` lies within the old range, except that of the median wait, which is below it. Those ranges are too wide to show a cost of a tenth. In the one undisturbed run of
`18f433c`, pipelines were faster than in either of `e06a44b`'s: the skewed load then lost 4 to 9%, and the even one 10 to 14%. Transactions that are sent statement by statement lay on both sides of it.

## With the repairs of 0.5.0

`18f433c` against `8aae139`, as in the last section. The host was busy during the first run of each: the cores waited for it for 657, 1 and 1 s in the runs of `18f433c`, and for
310, 1 and 6 s in those of `8aae139`. The books were correct in every run.

| | `18f433c` | `8aae139` |
| --- | --- | --- |
| Loading, in s | 10.0, 9.5, 9.0 | 15.1, 9.9, 10.0 |
| `-c 512`, 12 s, a second | 64,485, 66,518, 67,943 | 15,368, 63,115, 60,865 |
| `-c 512 --skew 0`, 8 s, a second | 30,371, 71,226, 71,266 | 33,942, 69,281, 65,000 |
| `-c 64 --skew 0 --stepwise`, 6 s, a second | 2,888, 23,561, 24,564 | 5,639, 23,612, 21,133 |
| `-c 64 --stepwise`, 6 s, a second | 3,505, 17,457, 18,231 | 6,427, 18,138, 16,777 |
| A survivor's wait after a kill, median, in ms | 183, 39, 33 | 53, 50, 39 |
| The same, worst of three | 285, 98, 90 | 86, 78, 91 |

In the two quiet pairs, skewed pipelines lost 5 and 10%, and even ones 3 and 9%. Transactions that are sent statement by statement were level in one pair, and lost 8 to 14% in
the other. Which repairs cost that was not measured.
