# Z6. A repeat that was over 305 s late swallowed a relapse

Found by a review, by a model. [L3](L3.md) had noted it.

- **Cause.** Without `forkline_seen_at`, a firing was taken to have lasted for as long as it had been heard of, less 305 s.
- **Fix.** Only the sender's own times widen a firing.
- **Test.** `FiringsTest.aRepeatWithoutTheSendersClockProvesNothingHoweverLateItComes`.
- **Cost.** A rule without the annotation pages again when both Prometheus and Alertmanager have restarted.
