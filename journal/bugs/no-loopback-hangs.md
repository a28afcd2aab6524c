# `baton generate` hung where loopback was down

**How it showed:** In a new network namespace, `baton generate --dir` printed nothing and never ended.

**Cause:** It runs a storage server and a node on `127.0.0.1` for a moment. Linux lets them listen there, and the node then tried for ever to call the server. `baton up` starts its servers in the same way.

**Fix:** Both commands first call a port of their own, and say what is wrong.

**Test:** cli `errors::no_loopback`, wherever the system gives out network namespaces.

**Cost:** None.
