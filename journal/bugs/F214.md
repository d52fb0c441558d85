# F214. After a lost majority, a node could watch the wrong Prometheus

Found by a fixer, a model, by reading.

- **Cause.** `PendingWatches` knew a catalog by its revision, which a metadata group that has lost entries counts again. Until the next change some alerts were not prepared. No answer was wrong.
- **Fix.** `PendingSources` reads each new catalog. The only other user of a revision, a worker's list of coordinators, dials those of a list that seems older too.
- **Test.** `PendingSourcesTest`, which failed before. It was not run on a cluster.
