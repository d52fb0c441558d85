# KN4. nginx answered a read with the reply to an early call

Found by a developer, on real processes behind nginx.

- **Showed.** A GET left on the guess that a write would be skipped. The write ran, and nginx answered the second GET with the first: 10 wrong pages in 10 restarts. The same followed from a read that was made again for `fresh_for`, from another workflow's wrong guess, and from a POST that a 303 turned into a GET.
- **Cause.** A plain `proxy_cache` ignores `no-cache`, so the header of [CA1](CA1.md) does not pass it.
- **Fix.** `Ordering.mayStartEarly` is false for a GET or HEAD, unless its tool declares `uncached`. That covers guesses, `parallel` mode and preparations. A worker follows no 303 for any early POST, which then waits for its turn and counts as no failure of its server. The order says that a read is early with `wantsAge`, which reads did not use: a new field could not go to a pool's worker.
- **Since.** A GET now [starts early on evidence](../early-gets.md), with a parameter of its own.
- **Cost.** Such a tool gains nothing until it is declared, and `forkline explain` says so. That includes the examples for Loki and Kubernetes. POST is the default, and what the demo, the benchmarks and the Prometheus example use.
- **Case.** Behind nginx 1.22, CA1's aged read paged before the fix, as a GET and through a 303, and does neither now. Nor does it with `uncached` and the manual's bypass.
- **Tests.** `CachedGuessesTest`, `RedirectedReadTest` and `ToolCallerTest.aGuessIsNotRedirectedToAGetThatACacheMightKeep`.

| Other way | Why not |
| --- | --- |
| The first fix: bar only the GETs that a later check of a write could repeat | It left the aged read, and other workflows' guesses. |
| Learn of the cache from `Age`, `Date`, `Cache-Control` or `Expires` | With `proxy_cache_valid`, nginx keeps a reply that has none of them, and a hit has the headers of a miss, with a new `Date`. One path may also be kept where another is not. |
| Distrust a reply that equals an early one | An unchanged world gives that too, and nothing says how long the cache keeps it. |
| A parameter that makes each early URL unique | Strict APIs refuse it, and a cache may leave it out of its key. |
| The tool's own `Cache-Control` as the declaration, with no new field | Those who have a cache are the likeliest to have set it. |

Only the operator knows what stands before a tool, so without the field no GET could start early again.
A server that remembers the answer to a POST gives the replies of one whose data has not changed. No client can tell the two apart, and such a tool is a `live-read`.
