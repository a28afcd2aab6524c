# Posting to cold leaves too

## The question for separate machines

Do posts to every leaf's master raise the ceiling where links and packets are dear, or do their two round trips cost more than the blocks that they save? Loopback has neither cost.
