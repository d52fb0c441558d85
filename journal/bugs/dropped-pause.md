# The Retry-After of a dropped read is passed over (open)

Found by simulator seed 30139896, of 250,000.

- **Shows.** A read waits for room at its worker for 9 s, through three changes of leader. Each new leader tells the worker to forget it. It is sent all the same, and gets a 429 with a pause of 1.5 s. The leader hears that, and orders the step's next attempt 0.4 s later. In this seed that attempt waits for room too, and so reaches the tool after the pause. No result is wrong.
- **Cause.** The refusal comes as a `ReadDropped`, for an attempt that this leader never adopted, and no pause is noted for its step. This is read from the trace alone.
- **Next.** A forgotten read that has not left should never leave. Whether a real worker sends it, or only the simulated one, has not been checked.
- **Tests.** `SimulationTest.theRetryAfterOfAnEarlierLeadersDroppedReadIsKept` is marked.
