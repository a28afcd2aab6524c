# Huge pages, faulted in ahead

**Problem.** Other nodes learn of a `kill -9` when its sockets close, and the kernel first frees the
process's memory. Measured with a small program that fills mimalloc's heap with 8 KiB pages, on a
32-core virtual machine with transparent huge pages set to `madvise`:

| Heap | Small pages | Huge pages |
| --- | --- | --- |
| 64 MiB | 14 ms | 1.8 ms |
| 4 GiB | 497 ms | 33 ms |

So the program uses mimalloc, which asks for huge pages by default.

**What that broke.** On the test machine the first touch of a huge page takes up to 10 ms, because the
host must supply it too. Four threads that each allocated 160 MB over five seconds met 160 stalls of
over 1 ms. In a node, each would hold up all sessions of a worker.

| Option | Result |
| --- | --- |
| Touch the whole `--cache` at start | Takes memory that a small database never needs, and makes every kill as slow as the worst. Not tried. |
| A side thread that has the kernel populate the next 64 MiB of the heap | Chosen. 1 stall in place of 160, for 64 MiB more resident memory. |

**Freed memory is kept.** Handing it back splits huge pages. Under pgbench, a node's heap was 79%
on huge pages when mimalloc was told to hand back only whole ones, and 100% when it handed back
none. Its peak was lower too, 192 MiB against 210 MiB with `--cache 64MiB`. With mimalloc's defaults,
under Ferrowing, only 35 to 50% of a node's resident memory was on huge pages.

**A second process** that shares the address space makes the close take under 1 ms at any size. It was
first set aside, since a node then shows twice in `ps`, with the same command line, and killing the wrong
one does nothing. A cache of 16 GiB would hide a kill for 130 ms, though. So a node now starts one once it
has 2 GiB resident (`8302769c`). Its gain on a real node was not measured by itself.
