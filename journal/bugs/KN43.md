# KN43. An alert without our annotations pages again after restarts (open)

It is what [N5](N5.md) left, which the tester of clients found.

- **Shows.** Prometheus and then Alertmanager restart, and an unbroken firing gets a second workflow.
- **Cause.** The alert has a new start time, and its delivery tells nothing else.
- **No fix is possible.** A true relapse gives the very same requests. [ON6](ON6.md) has the two histories, and what was tried.
- **Tests.** The last two of `FiringsTest` are marked.
