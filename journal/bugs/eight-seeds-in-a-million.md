# Eight of 1,000,000 seeds failed, and seven still do

Found by `forkline sim --from 500000000 --seeds 1000000` at 37486c42. `forkline sim --replay SEED` shows each.

## Mended: a notice's room was never given back (500382526)

- **Showed.** Four workflows' pages never left, long after the last fault.
- **Cause.** A read was about to fail, and asked for room for its `on_failure`, as [HE7](HE7.md)'s fix has it do. Its tool was changed meanwhile, and the step completed. The room was granted and kept, and the workflow's own next write waited behind it. A real node needs large notices and writes, and a full room.
- **Fix.** A workflow that goes on past a step gives that room back.
- **Test.** `SimulationTest.aStepThatIsMendedWhileItsNoticeWaitsGivesThatRoomBack` runs the seed, which failed before. A story for it never got the read sent again, and was dropped.
- **Cost.** None.
- **Wrong guess.** The gate's hold-back after 429s. That seed has no gate.

## Open

`SimulationTest.promisesHoldInTheRarestSeeds` is marked. None of these loses data or repeats a write, and no fix was tried.

| Seeds | Rule | What the trace shows |
| --- | --- | --- |
| 500177764, 500429231, 500561945, 500752953, 500809498 | Retries end with `retry_for`. | Each is a read. Whether the product or the rule is wrong is **not traced**. |
| 500519850 | A `Retry-After` is kept. | An order from four terms before left late, and got a 429. The leader heard that, and still sent its own attempt 0.4 s too soon. |
| 500027198 | A workflow that throws stops no other. | A workflow that had failed while set aside threw again under a new leader, while its notice was open. **Not traced** further. |
