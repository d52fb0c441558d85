# X5. Guesses swamped a server that had shrunk

Found by a stress test.

- **Showed.** 67 of 256 workflows missed their deadline, against none in `parallel`.
- **Cause.** Calls that are slow at a lower load than before fit no bend, so the old window held.
- **Fix.** `Gauge` sums by how much calls within the shown size pass 1.5 times their usual time. Past what chance explains, it measures the server afresh.
- **Test.** `ShrunkServerTest`. With 20 slots, the most calls open after the first minute fell from 348–408 to 30–37, over ten seeded runs. The original case holds.
- **Cost.** A server that simply becomes much slower loses its guesses until it has been measured again.
