# KN30: the checker's V89 excused a backoff for any coordinator's stop

- **Cause.** The record did not say who led.
- **Fix.** It has each shard's term, once a second. A stop excuses nothing if the workflow's shard had one term before and after.
- **On the way.** V89 failed 19 of 120 cases in a run of nine episodes, by the old rule too. Reads with 1 s or 15 s of `retry_for` were tried for up to 78 s. Their tool answers 429, and its server had had a guess or a hedge within a minute. [The manual](../../docs/reference/limits.md#servers-that-declare-nothing) now spares such tries for a minute, which the checker did not know. V89 and V53 leave out just those tries, and only if the record shows that guess or hedge. All 19 then pass.
- **Test.** The checker's self-test pins both sides of each excuse.
