# LB1. "No hits" that repeated its arguments counted as evidence

Found by a tester of early GETs.

- **Showed.** A server took every parameter for a filter, so it found nothing for a call with a cache buster. After seven runs on healthy services, 12 of 12 runs on a failing one committed "no alert". In `serial` mode none did. The replies were like `{service: a, alert: null}`, `{service: a, firing: false}`, `{service: a, total: 0, limit: 20}` and `{filters: [service=a], hits: []}`.
- **Cause.** Only empty lists and zeros read as "no hits", and the service's name made the replies differ.
- **Fix.** Replies that hold a zero, `null`, `false` or something empty are compared without the arguments that they repeat (`Echoes`).
- **Not chosen.** Leaving the arguments out of every reply. `{owner: team-a}` would then never be evidence.
- **Cost.** A tool whose replies hold such a value, and differ only by their arguments, waits until one differs in more.
- **Left.** A reply that says "no hits for a" only in words looks like a real answer.
- **Test.** `CacheEvidenceTest.noHitsIsNoVarietyForRepeatingItsCall`.
