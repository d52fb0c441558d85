# K7. Calls that took a token and then waited reached the tool together

Found by the project's own journal, simulator and tests.

- **Showed.** Eight writes arrived in about a second, where the rate needed 14 s.
- **Cause.** The token was spent before the wait for the server's place, or for the log.
- **Fix.** It counts as held, and so takes up room in its bucket, until `Permit.dispatched`.
- **Test.** `RateThroughFaultsTest`, which fails with that taken out. The simulator now judges `max_rate`. The original case holds.
- **Cost.** A bucket of one earns nothing while its write's intent is replicated.
