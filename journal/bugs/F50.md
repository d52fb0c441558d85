# F50. A refused guess used up a deadline

Found by a tester of clients and connectors, and by one of the core. It is what remained of [F19](F19.md).

- **Showed.** A guess got `Retry-After: 30`. The step waited that out, the deadline of 15 s passed, and nobody was paged.
- **Cause.** The pause was weighed only against `retry_for`.
- **Fix.** In a workflow with a deadline, the step makes its own attempt in its turn, as a [poll](F36.md) does.
- **Test.** `RetryTimeTest.aShedGuessUsesNoneOfTheTimeToADeadline`, which failed before.
- **Case.** The first finder's script holds, 1 run of 1.
- **Cost.** That attempt falls inside the guess's `Retry-After`.
