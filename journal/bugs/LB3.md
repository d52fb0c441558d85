# LB3. A silent cache that is far away is trusted

Found by a tester of early GETs. **Open.**

- **Showed.** A cache 100 ms away, before a tool that takes 150 ms, left the buster out of its key, ignored `If-Match` and added no header. An early reply answered a later workflow's read, 6 times of 6, and never in `serial` mode.
- **Cause.** Only a probe's time can give such a cache away, and 100 ms of 250 passes for the tool's own variation.
- **Not tried.** Counting a probe only if it takes nearly as long as the plain call. That narrows the gap, and keeps tools with uneven times waiting. Only a reply that changes between two calls proves that they were both made.
- **Marked test.** `CacheEvidenceTest.soMayThoseOfASilentCacheThatIsFarAway`. It contradicts the last row of the test above it, which holds today's threshold.
