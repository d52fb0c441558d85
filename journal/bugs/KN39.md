# KN39. Guessing fails a few more workflows at a swamped server

Found by the hard set of [the retry storm](../retry-storm.md).

- **Showed.** In one of its 16 runs, seed 62015, a burst keeps the server past its time-out for minutes. 14 workflows fail with guesses, and 13 without.
- **Mostly chance.** With 1 to 6 coordinators, `parallel` fails 32, 12, 13, 6, 9 and 10, and guessing 33, 13, 14, 5, 12 and 11. A trace shows no speculative call in the first 414 s. Then the backlog's latency seems to pass for the usual one, and guesses start at 121 open calls, for 30 slots.
- **Tried.** No guess for a minute after 3% of a server's recent calls have timed out, at a path whose own calls come near that time. With 2, 3 and 5 coordinators, 13, 14 and 8 failed. That is no clear gain, so it is not in.
- **Fix.** Once over a quarter of a node's last 50 or so calls to a server have failed slowly, that server gets no guess or hedge for ten minutes. A minute was shorter than the backlog.
- **Test.** `SwampedServerTest.ifItStaysDownGuessingFailsNoMoreWorkflows`, which failed before. Its mark had let it pass either way. It now also demands `parallel`'s very waits, so no lucky count passes.
- **Cost.** No gain for ten minutes after such an outage, at all paths of a gateway. Judged for each path, the run had 12 failures, but by chance: it still guessed.
- **Cannot be helped.** Guesses from before the first time-outs add to the backlog.
