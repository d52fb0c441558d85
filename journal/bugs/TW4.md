# TW4: a reply that ended with close_notify timed out

- **Found by.** A tester of workers, a model.
- **Showed.** A server answered with no length, sent `close_notify`, and waited for ours. Under TLS 1.3 with a client certificate, every read failed and every write went in doubt.
- **Cause.** Only the socket's end ended such a body, and the JDK's engine does not answer that alert.
- **Fix.** The worker closes the connection when it gets the alert.
- **What failed.** The first test passed without the fix, since a Java server closes its half of the socket too.
- **Test.** `TlsCallsTest.aServersGoodbyeEndsItsReplyThoughItsSocketStaysOpen` failed before under both engines. The tester's case holds.
- **Cost.** None.
