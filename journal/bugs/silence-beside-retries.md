# The simulator saw a silent shard only in a gap between retries

The rule's fault, in seed 20104639 at `63ba3f55`. We first suspected [the change for refused connections](copies-without-end.md), but every failure here was a 429.

- **Showed.** "Retries end with retry_for", for a read with 1 s of it that went on for 6.5 s.
- **Cause.** Another shard's log had stalled, so it answered no question about copies for seconds. Such a shard may be guessing, so [the refusals are given back](../asking-about-copies.md#what-cannot-be-asked). The rule knew that only by a gap of one `timeout` between two attempts, but the retries go on while earlier refusals are asked about.
- **Fix.** It also excuses a refusal if its leader really repeated such a question for a whole `timeout` around it, in a seed with stalling logs.
- **Test.** The seed, in `SimulationTest`.
