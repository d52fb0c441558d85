# KB2. A copy's long Retry-After failed the step

- **Showed.** On real processes, a tool answered a copy with 429 and `Retry-After: 120`. An optional step read as `null`, though the early read that it had met ended 4 s later.
- **Causes.** An excused refusal's pause only got a minute of grace, and then failed the step unsent. And a refusal that was not the step's last, as an early read's is not, was never asked about.
- **Fix.** Before a pause fails a step, the shards are asked about the attempt that got it. If that met a copy, the pause has a guess's terms: it is waited out if that is bearable, and else passed over.
- **Left.** A new leader inherits the pause without its attempt, and cannot ask.
- **Tests.** `CopiesAcrossShardsTest.aLongPauseThatItCausedFailsNoStep` and the next.
