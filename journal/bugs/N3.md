# N3. A refused `run` or `approve` took effect later

Found by the tester of clients, a model.

- **How it showed.** A paused coordinator woke, and approved a failover that nobody had been asked about.
- **Cause.** The client reported the next node's refusal as final, and the first node served a request whose sender had hung up.
- **Fix.** After an unanswered try, the client throws `Unavailable` for a refused change. A node reads the socket once more before it serves a marked change, and drops it if its sender has gone.
- **Test.** `ClusterTest`, `LateCopiesTest`.
- **Case.** `refused-run-starts-later` failed once, on the first fix, and holds on the second.
- **Cost.** Exit 5 in place of 1 after a lost try, and one turn of the event loop for each change of the Java client.
- **What went wrong on the way.** The first fix only changed the exit code, and the case still failed, since the late approval went through. Refusing changes after any pause was rejected: it would refuse good ones on a starved node.
