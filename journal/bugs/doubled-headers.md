# A header was sent twice

**Fixed** before any release. It was found by reading.

- **Showed.** A tool that set `accept` or `Traceparent` sent its own beside Forkline's, which should replace it.
- **Cause.** Netty's headers ignore case. `RequestText` took their place, and did not.
- **Fix.** It does now, and the last value counts.
- **Test.** `RequestTextTest`.
