# Edge cases

[The manual](../../docs/README.md) says what a user must know. Its rewrite for 0.4 took out the rules for rare cases that
need no action, and the constants of Forkline's own controllers. Those rules still held, so the sections that had them are
kept here whole, as they stood at `c86d944e`. That commit also has the rest of the old pages. Where the manual differs,
the manual is right.

- [Runbooks and expressions](runbooks.md)
- [Tools](tools.md)
- [Alerts and the API](alerts.md)
- [Guessing, sharing and preparing](guessing.md)
- [Limits on tools](limits.md)
- [Overload and memory](overload.md)
- [Coordinators](coordinators.md)
- [Disks and recovery](recovery.md)
- [Workers and pools](workers.md)
- [The simulator](simulator.md)

These pages use the old manual's terms:

| Here | In the manual |
| --- | --- |
| room | a memory budget, or spare capacity |
| place | one of the calls that `max_concurrency` allows |
| word | a person's resolution of a doubt |
| farewell, mark | a shutdown record, a progress record |
| lead | how far the cluster's time is ahead of the wall clocks |
| lesson | something that the predictor has learned |
