# H3. The greatest of 9, 120 and 35 was 9

Found by the tester of connectors.

- **Showed.** Prometheus's samples are text, and a page was skipped.
- **Cause.** `math.greatest` and `math.least` ordered text by its letters.
- **Fix.** In the [revised dialect](../dialects.md), they refuse text, and name `double()` and `timestamp()`.
- **Test.** `DialectsTest` asserts the old value and the new one side by side. The original case holds.
- **Cost.** Times as RFC 3339 text, which happened to sort rightly, need `timestamp()`.
