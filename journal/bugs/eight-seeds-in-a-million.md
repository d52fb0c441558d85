# Eight of 1,000,000 seeds failed

Found by `forkline sim --from 500000000 --seeds 1000000` at 37486c42. `forkline sim --replay SEED` shows each.

## Mended: a notice's room was never given back (500382526)

- **Showed.** Four workflows' pages never left, long after the last fault.
- **Cause.** A read was about to fail, and asked for room for its `on_failure`, as [HE7](HE7.md)'s fix has it do. Its tool was changed meanwhile, and the step completed. The room was granted and kept, and the workflow's own next write waited behind it. A real node needs large notices and writes, and a full room.
- **Fix.** A workflow that goes on past a step gives that room back.
- **Test.** `LogRoomTest.aStepThatIsMendedWhileItsNoticeWaitsGivesThatRoomBack`. It replaced the seed, which tells another story since the simulator draws undos and locks.
- **Cost.** None.
- **Wrong guess.** The gate's hold-back after 429s. That seed has no gate.

## Mended: six false alarms

The product was right in each. `SimulationTest.promisesHoldInTheRarestSeeds` runs them, and all failed before. These changes draw no dice, so no seed tells another story.

The rule that retries end with `retry_for` does not count a hedge's failure. It told hedges by their overlap with another attempt, and missed four. Now the simulated gate names each hedge, and an overlap excuses nothing.

| Seed | What the trace shows |
| --- | --- |
| 500177764, 500561945 | A hedge of an attempt that had left before its step's turn. |
| 500752953 | A hedge of an attempt that its leader had adopted. |
| 500429231 | A hedge that was ordered 1 ms before its leader heard the first attempt fail. |
| 500809498 | Another workflow's shared reply ended a poll's round. The rule took the next round for a retry, and now compares rounds. |
| 500027198 | A notice threw while a leader loaded. The simulator loads the next in the same term and millisecond, so its own notice got the same name. When that threw by chance, it counted as the same bug twice. A real node gives up the term. The rule now excuses that namesake, once. |

## Mended: a dropped read's `Retry-After` was lost at a failover (500519850)

- **Shows.** One leader dropped a stale attempt, which was still open. Under the next it got a 429 with a pause of 1.5 s, and that leader's own retry left 0.4 s too soon. No data is lost, and no write is repeated.
- **Cause.** The product is wrong. A worker hands over a dropped read only as a place at its tool, with no step or arguments, so the new leader cannot tell whose pause it hears.
- **In this seed** the order also waited 9 s for room, and a real worker would not have sent it. But a dropped read that is already at its tool takes the same path.
- **Fix.** A worker hands over a dropped read with its version, and keeps its refusal if it has ended meanwhile.
- **Tests.** The first two of `DroppedReadTest`. The seed tells another story by now.
