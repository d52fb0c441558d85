# F201. A worker ignored coordinators that joined after a lost majority

Found by a model's second reading of [S3](S3.md)'s fix.

- **Showed.** By reading only. A worker that outlived the loss never dialled a later newcomer, which could then lead no shard.
- **Cause.** A list of coordinators is numbered by the metadata's version, and a worker ignored any with a lower number. A group that has lost entries uses its versions again.
- **Fix.** A worker dials every address of any list. Only a list that is not older makes it drop one.
- **Test.** `WorkerLifeTest`. It fails with the fix taken out. It was not run on a real cluster.
- **Cost.** A stale list can have a worker dial a removed coordinator until the next list.
