# A connection went back to its pool while it was not reading

Found by reading. No release had it: 37786750 brought it in, to save one atomic write a call.

- **Showed.** Only in a test. The next read on that connection would have timed out, and been tried again. Writes take new connections.
- **Cause.** A large reply of unknown length asks for room several times. If its first wait ended within one read of the socket, the next request for room cleared `waitsForRoom`, while `readOn` was still queued. A reply that ended in that same read then left reading off.
- **Fix.** `HttpExchange.finish` always turns reading on.
- **Test.** `HttpExchangeTest`, which failed before.
