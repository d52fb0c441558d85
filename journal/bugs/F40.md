# F40. Wrong guesses held a page past its deadline

Found by a tester of the fixes.

- **Showed.** Four slow guesses were open at the pager's server. The page waited for them, and the workflow failed at its deadline of 10 s. The serial run paged.
- **Cause.** The fix of [X4](X4.md) put no bound on that wait.
- **Fix.** A write waits for half of the time to its workflow's deadline at most. [F53](F53.md) and [F54](F54.md) have since changed that.
- **Test.** Those of F53. The finder's script holds, 1 run of 1.
- **Cost.** If that server is really full, the hurried write can end in doubt. With no deadline it still waits for as long as the guesses take.
- **Leads, from reading only.** That wait may also use up a write's `retry_for` or a short `deduplicates` window. Guessed jobs, or guesses on a dead worker, may hold a write for much longer. A guess's `Retry-After` can use up a `deadline`.
