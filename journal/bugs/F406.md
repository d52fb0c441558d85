# F406. A slow worker lost a Retry-After at a change of leader

Found by the promises checker (V55), and traced by a tester. It was what remained of [K4](K4.md).

- **Showed.** With a worker that stalled for 0.9 s during an election, reads were sent again 0.9 s into a pause of 10 s. After a stall while the calls were open, they came 0.9 s early.
- **Cause.** A new leader waited only 0.4 s for a live worker to say what it holds. And it dated a refusal by the tool's time, which leaves out the worker's stalls and waits for room.
- **Fix.** It waits until each worker has answered or is down, and 3 s at most. The worker adds its own delays to the pause that it hands over, so no format changes. It also keeps a refusal that comes after its step's time-out, which it used to drop.
- **Elsewhere.** Writes and jobs date a pause from when they hear of it, and a write waits 5 s for its worker. Shared and prepared replies are dated early on purpose, for their freshness, and carry no pause.
- **Test.** `RetryTimeTest.alsoIfTheWorkerThatHoldsItIsSlowToSaySo` and `HeldPauseTest`, which failed before.
- **Case.** The finder's script was lost. In a new one, 2 of 36 reads came early with a stall over the election, and 6 of 36 with one while they were open. Now none does, in one run of each. Writes held before the fix.
- **Cost.** If a worker falls silent as a leader changes, that shard's reads wait up to 1.5 s, and not 0.4 s.
- **What remains.** A refusal that no leader has heard of is lost with a worker that is down, since its reads must start elsewhere.
