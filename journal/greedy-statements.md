# Statements that want too much

**Problem.** Sorts and hashes drew on a pool, and each value had a limit, but nothing bounded the sum of the rest. By reading the
code: 200 columns of 60 MB each, one 60 MB value sent 1,600 times, prepared statements, half-received messages, and a `max` of long
strings in many groups. Running such statements (`baton-compare greed`) showed a second fault first. A recursive query that doubles
an array held its workers for seconds, so the links on those workers went mute, and the node was evicted seven times in 27 s. Two
innocent nodes were evicted too.

## Memory

| Option | Why, or why not |
| --- | --- |
| Charge each kind of allocation to the pool | Each kind needs an owner that gives its charge back, and values are shared. The list above is unlikely to be complete. |
| Watch the resident size | The heap is never handed back to the kernel, so it shows the peak and not the present. |
| Count in the allocator, and ask before or just after anything large | Chosen. It sees everything, and costs an addition to a thread's own counter. |

Only large work is refused, so a node that is full of greedy statements still commits payments.

The count is of live bytes, and the allocator holds more. The limit was first half of the memory that the cache leaves. Under a 4 GiB
cap that passed one run of `greed`, and in the next (`afb27af`) the parser's 172 MB list found no room and the node aborted. A third
has passed two full runs and CI's share (`54604a4`). That is a margin and not a proof.

## Time

A worker can't be preempted, and expressions are computed without yielding. Moving large calls to other threads would need the
session's context to be shared between threads. A budget of bytes for each row was not built: functions differ a hundredfold in
their cost for a byte, so any budget either refuses fair work or permits a stall. So the clock decides, and it is read only when a
value is bulky. Ending each turn was not enough, because a worker polls every ready session before it looks at its sockets: twelve
turns of a second are twelve seconds. Hence the rest after a long turn. The rest was first 2 ms, which can pass while the thread has
no core, so it is counted in polls.

A bystander on the same worker still waits for each greedy session's turn.
