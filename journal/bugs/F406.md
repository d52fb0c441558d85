# F406. A slow worker loses a Retry-After at a change of leader

Found by the promises checker (V55), and traced by a tester. It is what remains of [K4](K4.md). **It is open.**

- **Showed.** With a worker that stalled for 0.9 s during an election, reads were sent again 0.9 s into a pause of 10 s. After a stall while the calls were open, they came 0.9 s early.
- **Cause.** A new leader waits only 0.4 s for a live worker to say what it holds. And it dates a refusal by the tool's time, which leaves out the worker's stalls.
- **Test.** `RetryTimeTest.alsoIfTheWorkerThatHoldsItIsSlowToSaySo` is expected to fail. The second cause has no test.
- **Why it is open.** No fix has been tried. A leader could wait until each worker has answered or is down, and a worker could give the reply's age.
