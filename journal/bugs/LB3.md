# LB3. A silent cache that is far away was trusted

Found by a tester of early GETs.

- **Showed.** A cache 100 ms away, before a tool that takes 150 ms, left the buster out of its key, ignored `If-Match` and added no header. An early reply answered a later workflow's read, 6 times of 6, and never in `serial` mode.
- **Cause.** Only a probe's time can give such a cache away. Each probe was judged alone, and 100 ms of 250 passed for the tool's own variation.
- **Fix.** The probes are judged together: one of them must take nine tenths of the median time of the calls that first got each reply. Behind a cache none does. A plain call that gets a known reply is not counted, since the cache may have answered that too. The tester's script now shows no wrong answer.
- **Cost.** In a model with log-normal times and a new reply in each run, this share of tools has its evidence after two runs, and after four:

  | Spread of the tool's times, σ | Before | After |
  | --- | --- | --- |
  | 0.05 | 100%; 100% | 100%; 100% |
  | 0.3 | 99%; 100% | 90%; 98% |
  | 0.5 | 89%; 99% | 81%; 96% |
  | 1 | 61%; 88% | 59%; 85% |

- **Not chosen.** Judging each probe against its own plain call with a higher bar: two hits in a row then pass. Keeping each reply's slowest call: the bar would climb for ever.
- **Why more probes do not end it.** They could find a smaller saving, but a tool with warm buffers saves as much, and evidence must come within five runs. A cache that saves no measurable time would still pass. Only a plain call after a real change tells, and Forkline cannot change the world to find out.
- **Left.** A cache that saves under a tenth of a call's time, or less than the line's own variation, or that others have filled with most of the probed replies. Its times and bytes are those of a tool with no cache.
- **Tests.** `CacheEvidenceTest.equalRepliesThatAlwaysComeSoonerMayBeCopies` and the three after it, of which the first is marked.
