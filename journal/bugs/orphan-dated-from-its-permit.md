# A stopped leader's calls lost their places too soon

When a leader stops, its open calls keep their places under `max_concurrency` until the next leader counts them, or their time-out has passed. That time ran from the grant of the permit.
A write that had then waited 5 s to leave was taken to be over as it began, so the node's other leaders sent three more, and a tool that allows four had five open.

The simulator showed it by chance, in seed 3118 with an unrelated bug planted. The time now runs from the leader's stop. `DeclaredLimitTest` fails without that.
