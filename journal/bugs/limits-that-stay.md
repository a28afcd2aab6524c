# Three limits that no repair can lift

**Found by.** Earlier audits (K7, K8 and K10).

- **All copies of a commit are rolled back while every node restarts.** The disks are then bit for bit what they were before that commit, and no process
  remembers it. Any program must do with them what it would do if the commit had never been. Only a witness outside the cluster could tell.
- **After an override or a restore, a lost commit is called `aborted`.** The database that goes on has no trace of it, so it is not applied there, and a client
  that retries pays once. It can't tell that ID from one that really was aborted, so `unknown` would have to cover both, and end the definite answer.
- **After a restart of everything, two mirrors wait for the third.** A commit may be on one of the two and the third alone. If that one was rolled back, the
  two look just as they would after a power loss without that commit. Serving would lose it in the one case, so they wait in both.
