# Writes that waited for their go-ahead passed `max_rate`

Found by seed 44042906. It came with the logging of a write's digest, and was in no release.

- **Showed.** Six writes came in 0.08 s, at a rate and a burst of 4.
- **Cause.** A write with a secret in its bytes waits at its worker until its digest is committed. Its token counted as spent when it was handed over, so the bucket filled during a stall of the log.
- **Fix.** Its token is spent at the go-ahead.
- **Test.** `SecretInBytesTest.itsTokenTakesUpRoomInItsBucketUntilTheGoAhead`, which failed before.
