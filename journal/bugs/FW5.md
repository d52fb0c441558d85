# FW5. A guessed GET was redirected into the cache

Found by a tester of the fixes to workers.

- **Showed.** A wrong guess read `/old/db` and followed a 301 to `/health/db`. The check after the write got that reply from the cache, and paged.
- **Cause.** To keep more guesses, the fix of [KN4](KN4.md) compared declared paths. Redirects and pages lead to others.
- **Fix.** `CacheHazards` compares only servers, which neither can leave, and counts a later read of any method.
- **Cost.** No GET is guessed at a server that its runbook reads again behind a barrier.
- **Test.** `CachedGuessesTest.aRedirectCouldLeadFromAnyPathOfAServerToAnother`.
