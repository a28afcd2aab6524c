# Building the release by a profile

## The problem

A transaction runs hundreds of kilobytes of code, most of it once, so its cost is mostly that of fetching code. A compiler that knows which branches run can inline and pack the hot path.
`scripts/release` therefore builds the program with counters, runs `scripts/train` on it, and builds it again by those counts. The profile is never kept, since its names hold each crate's hash.

## What it gains

Both programs are of one commit, `44155aa8`, and neither has fat LTO: one is `cargo build --release`, and the other is from

    CARGO_PROFILE_DIST_LTO=false CARGO_PROFILE_DIST_CODEGEN_UNITS=16 scripts/release

They ran alternately, three times each, on a virtual machine of 32 AMD EPYC cores that ran nothing else but their clients. Its host had other tenants, which took most from the second plain run. Every check of the data passed.

| Transactions a second | Plain | By the profile | Ratio of medians |
| --- | --- | --- | --- |
| Pipelined payments, three nodes | 25,547, 26,876, 29,598 | 39,551, 37,106, 40,059 | 1.47 |
| `pgbench -S`, three nodes | 53,266, 54,719, 56,664 | 86,330, 87,535, 94,670 | 1.60 |
| `ledger`, one node | 11,071, 11,252, 11,660 | 14,823, 15,573, 15,695 | 1.38 |
| `checkout`, one node | 8,896, 8,644, 9,430 | 11,596, 11,863, 12,260 | 1.33 |
| `parcels`, one node | 18,168, 18,213, 20,054 | 23,943, 24,911, 25,635 | 1.37 |
| `wholesale`, one node | 11,176, 11,717, 12,599 | 14,028, 14,614, 14,992 | 1.25 |
| `api`, one node | 51,407, 49,431, 55,779 | 61,354, 67,129, 76,932 | 1.31 |
| `ledger`, three nodes through the proxy | 2,816, 2,570, 2,873 | 3,608, 3,622, 3,634 | 1.29 |
| `checkout`, the same | 3,269, 2,862, 3,241 | 3,058, 4,218, 4,094 | 1.26 |
| `parcels`, the same | 8,492, 6,890, 8,573 | 7,831, 10,697, 10,241 | 1.21 |
| `wholesale`, the same | 5,171, 5,415, 5,444 | 7,291, 8,041, 7,878 | 1.45 |
| `api`, the same | 28,739, 19,632, 29,440 | 32,724, 40,627, 38,484 | 1.34 |

Through the proxy, the first run of `checkout` and of `parcels` gained nothing. **All but `pgbench -S` are workloads that the training runs too,** so other applications may gain less.

The first two rows had `baton up --threads 2 --cache 2GiB`. The payments were `baton bench --accounts 1000000 -c 600 --duration 10 --discard 2`, with the plain program as the client of both, and pgbench had scale 20 and 120 clients for 5 s.
The rest are `scripts/applications/run.py` with its defaults. PostgreSQL 18 made a median of 7,357, 9,103, 16,215, 12,607 and 79,538 on the five, in that order.

The pause did not change. In nine kills of each program, by `baton bench failover --accounts 1000000 --rate 5000 --connections 300 --node-threads 4 --cache 2GiB`:

| Longest wait, ms | Plain | By the profile |
| --- | --- | --- |
| Bystander | 13 | 11 |
| Survivor's client | 24 | 24 |
| Dead node's client | 30 | 29 |

## What it costs

One first build each, on the same machine:

| | Time | Processor time | Largest process | All processes' anonymous memory | Program, without debug information |
| --- | --- | --- | --- | --- | --- |
| `cargo build --release` | 5 min | 40 min | 3.7 GiB | 4.2 GiB | 102 MB |
| `scripts/release`, as above | 14 min: 5.2 to build, 3.6 to train, 4.9 to build again | 93 min | 4.9 GiB | 5.9 GiB | 88 MB |

The measured copy of `scripts/train` printed its times, and would have reported a failed step and gone on. None failed.

## Which code has counts

| Code | Functions that ran |
| --- | --- |
| Sessions | 170 of 233 |
| Storage's logs | 56 of 79 |
| Block servers | 99 of 130 |
| The proxy's relay | 9 of 11 |
| Replay | 3 of 3 |
| Backups, archives and restores | None |

So each kind of server writes its counts as it ends. Backups are compiled as cold code, and their speed was not measured.

## Not run

`scripts/release` with fat LTO, which is its default. So neither its time nor its gain over the figures above is known, nor how they compare with fat LTO alone.
