# H10. A TLS reply that broke off passed for whole

Found by the tester of connectors.

- **Showed.** Two lines of four were committed, without the fatal one.
- **Cause.** A reply with no length ends at any close, and the missing `close_notify` was ignored.
- **Fix.** Such a 2xx is believed only if it is compressed, or is one JSON object or list. Otherwise a read is retried, and a write completes with `null` and an error.
- **Test.** `TlsCallsTest`, through a relay that drops the alert. It failed before. The original case holds.
- **Cost.** A server that sends text with no length, and never closes TLS properly, can no longer be read.
