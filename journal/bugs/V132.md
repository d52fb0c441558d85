# V132: a 503 that took 12 s

**Open.** It costs time, and no right answer.

- **Showed.** In a checker run on cores that were 97% busy, two of 19,864 answers came after 11.9 and 7.0 s, about 17 s after all coordinators had been started.
- **Tried.** Two runs on 3 cores, at 200 and 600 requests a second, with `ConnectionQueue` patched to log its waits. No answer took over 5.4 s.
  The 503 took up to 3.7 s on a new connection, and under 0.9 s on a reused one. Connections waited up to 3.1 s in that queue, and longest just after the node began to listen.
- **Not shown.** Whether the queue's newest-first order or the cold event loops make it 12 s.
- **Test.** None, since it does not repeat.
