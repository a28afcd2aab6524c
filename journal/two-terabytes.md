# Two terabytes

## Questions for a rehearsal on separate machines

On one machine, 300 block servers share one disk and a loopback, and the data stops at 26 GiB. So that can't tell:

- What does a transaction cost a node and a block server, when every read and write is a packet of its own?
- Are one-core block servers the limit, and does each doubling of them add 70% while they are?
- How long do generating, the books and `baton check` take for each GB?
- Does a kill stay under 500 ms once a 16 GiB cache is full?

Eight nodes at half the full rate bear the same load each as sixteen. 48 block servers are enough that no two requests share a packet.
