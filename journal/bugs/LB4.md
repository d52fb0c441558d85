# LB4. A firewall's answer to a cache buster failed the step

Found by a tester of early GETs.

- **Showed.** A firewall answered some calls with a buster with 429 and a `Retry-After` of an hour. The step failed with no call in its turn, 5 times of 6, and never in `serial` mode.
- **Cause.** An early read's pause held as the serial run's would, though its request was another.
- **Fix.** Such a pause is waited out if the step can bear that, and otherwise passed over.
- **Left.** By the code, an early read that a new leader adopts, or that stands in for an optional step's only attempt under a `deadline`, is still judged as a plain one.
- **Test.** `EarlyGetsTest.aLongPauseThatOnlyABusterMayHaveEarnedFailsNoStep`.
