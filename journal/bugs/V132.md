# V132: a 503 that took 12 s

**Fixed.** It cost time, and no right answer.

- **Showed.** In a checker run on cores that were 97% busy, two of 19,864 answers came after 11.9 and 7.0 s, about 17 s after all coordinators had been started.
- **Repeated.** Kill and start all coordinators under `bench incident --rate 60`, on four overloaded cores. `/readyz` on a new connection took up to 15.4, 15.5 and 4.6 s in three runs.
- **Cause.** About 130 connections wait at each node, and `ConnectionQueue` lets in four for each turn of a cold event loop, the newest first. Two probes of one node in the same second took 0.1 and 5.0 s.
- **Fix.** One that has waited 2 s enters out of turn. Its first bytes are kept back for one turn, so a client that has hung up costs no handshake. In one run, `/healthz` then took at most 3.0 s, from 6.5.
- **Second cause.** Probes still took up to 9 s. A profile showed the event loops getting about a twentieth of a core each, and spending it on refusing a backlog in cold code. They read 16 KiB of each connection in a turn, which is hundreds of requests, and a new connection needs several turns.
- **Second fix.** `ReadPortions` reads what the loop worked off in 10 ms last time, down to 1 KiB. In three alternating runs the slowest probe took 2.5 s with it, 6.6 s without, and 2.0 s with it. The first second is still spent loading classes.
- **Tests.** `ConnectionQueueTest`, `ReadPortionsTest`.
