# `GrowthTest` failed once on busy cores, with a page in doubt

Found by CI at a4940c3d, with about 450 runnable threads on 32 cores.

- **Showed.** The test stalls twelve pages at their tool, and then grows. Thirty seconds passed before the last page arrived, and the first had timed out.
- **Cause.** Its read and its page shared a server. A page that comes while a guess is open there waits, and then waits on for the other stalled pages, [for 30 s](../../docs/reference/limits.md#servers-that-declare-nothing). With a trace, one of seven loops took 39 s, after three such waits. The others took about a second.
- **Fix.** The test's set-up was wrong, since that wait is meant. Its pager now has a server of its own. No limit, count or assertion changed.
- **Wrong guesses.** A hedge, which a forced slow read did not bring, and the wait for other coordinators' counts, which never waits on.
