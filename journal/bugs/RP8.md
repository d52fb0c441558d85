# RP8: a file that held 1.10 was read as 1.1

Found by a test against outside services, also with a real nginx.

- **Showed.** A rollback deployed `cart:1.1`. The commit `4021e17`, alone in a CSV, became a number with 21 digits.
- **Cause.** Any body that parsed was JSON, unless its type was `text/plain` or NDJSON.
- **Fix.** A bare number, `true`, `false` or `null` is JSON only under a JSON type, or none. Otherwise it is text, as it came.
- **Test.** `ReplyReaderTest.aBodyIsJsonOrText`.
- **Cost.** A tool that sends a count as `text/html` now gives text.
