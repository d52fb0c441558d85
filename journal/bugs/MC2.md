# MC2: a write took a used connection though no resend could follow

**Found by** a model, on real processes. The server fell silent on a used connection, as when a machine behind a balancer dies, and answered on new ones. Release 0.3 completed each write.

**Cause.** A write [took a used connection](../tool-connections.md#writes-on-used-connections) if its tool's `deduplicates` and `retry_for` were above 0. A dead connection shows only at the time-out, and if either had run out by then, the write was in doubt and never sent.

**Fix.** Both must last for twice the `timeout` and 5 s more. Other writes get a new connection.

**Test.** `HttpCallsTest.onlyAFirstAttemptThatCouldBeSentAgainTakesAUsedConnection`.
