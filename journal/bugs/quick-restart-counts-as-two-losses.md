# A quick restart counts as two lost nodes

**Found by.** The simulator's `Continuity` checker, in several seeds. Tests of the waits traced them.

**How it showed.** A pipeline through the proxy got `40001`, and then its connection was closed, though only two nodes had died under it. Nothing was lost or done twice.

**Cause.** A node came back at its old address, and the proxy seated sessions there while it still knew that address as the earlier life's. On hearing the new view, it dropped those healthy sessions as lost.
It also counted a reset connection as a death if that node died at any time before the next loss, and it counted the third loss without asking.

**Fix.** A session belongs to the life that has seated it. A loss counts only if that life is fenced by the time that the session has its next seat. Before it gives a request up, the proxy waits for the view that fences the third.

The checker did not know of the limit of three at all. The proxy now tells it of each request that it gives up. It requires that three different lives have ended, and excuses only that request's `40001`.

**Test.** `crates/proxy/tests/proxied/losses.rs`.

**Cost.** After two deaths, a reset connection delays its request by about 2 s.
