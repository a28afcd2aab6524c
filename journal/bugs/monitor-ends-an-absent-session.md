# Open: a monitor ends an idle session that has long been on no node

**How it shows:** A proxy is frozen or cut off for over 60 s, and its idle sessions lose their node. A query of `pg_stat_activity` then ends them. 0.8.0 left them out, and let them come back.

**Cause:** That [paid a job twice](moved-worker-loses-its-job.md), so a session that a listing leaves out must never go on. No node can tell such a proxy from one whose machine is gone for good, nor a monitor from a queue's sweep.

**Fix:** Open.

| Option | Why not |
| --- | --- |
| List it for ever | The jobs of a lost machine's workers are never freed, and their places under a limit neither. |
| End only sessions that have called `pg_backend_pid()` | A driver has the ID from its log-in, and a sweep may go by `application_name`. |
| Let it come back under a new ID | Its client goes on with the job that was given away. |

**Test:** proxied `pids::an_idle_session_outlasts_a_long_outage_beside_a_monitor`, which is expected to fail.
