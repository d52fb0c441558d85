# K16. Three smaller ones

Found by the project's own journal, simulator and tests. Its parts are recorded apart:

- [A sign-in notice that starts with text passed for an answer](K16-html.md).
- [A failed sync at a segment's close, and a close with no bound](K16-replication.md).
