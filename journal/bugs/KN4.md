# KN4. nginx gave a guess's reply to the check of a write

Found by a developer, on real processes behind nginx.

- **Showed.** A GET left on the guess that a write would be skipped. The write ran, and nginx answered the second GET with the first: 10 wrong pages in 10 restarts. A POST that a 303 turned into a GET did the same.
- **Cause.** A plain `proxy_cache` ignores `no-cache` and sends no `Age`, so the header of [CA1](CA1.md) does not pass it, and no reply shows it.
- **Fix.** `CacheHazards` keeps a GET, HEAD or job from passing any barrier but an `end` on a guess. It also bars guesses at a GET whose server is read again behind a later barrier, which is CA1's first case. A worker follows no 303 for a guessed POST.
- **Not chosen.** A parameter that makes each early URL unique: strict APIs refuse it, and a cache may drop it. Marking only the POSTs that pass a barrier needs a new field, which a pool's worker cannot be sent.
- **Cost.** Those GETs start only on real values. A POST that always gets a 303 wastes its guesses, which count as refusals and so narrow the window for guesses at its server.
- **Still open.** Such a cache can answer with another workflow's reply, or with the read's own early one after `fresh_for`. That looks just like a fresh, equal answer, so only sending no GET early would end it. Behind nginx 1.22, CA1's wrong guess no longer pages and its aged read still does; with the manual's bypass neither does.
- **Test.** `CachedGuessesTest`, `CallerTest.aGuessIsNotRedirectedToAGetThatACacheMightKeep`.
