# XP2: each read that waited for a slow line carried its whole tool

Found by the tester of the fixes in workers. It came from our fix of [VW3](VW3.md), and was never released.

- **Showed.** A sweep with a tool of 4 kB sent 2 MiB, not 212 KiB, and missed its deadline.
- **Cause.** A parcel may be overtaken, so it used none of the slots in which a worker keeps tools.
- **Fix.** A small parcel is written as it is packed. It uses the slots unless another message is queued ahead of it.
- **Test.** `SlowLineTest.readsThatWaitForTheLineDoNotEachCarryTheirTool`, seen failing.
- **Wrong guess.** We had named this cost, and not measured it.
