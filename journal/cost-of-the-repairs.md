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
