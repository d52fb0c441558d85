# F10. A drain put writes in doubt that nobody had sent

Found by the second tester of the core.

- **Showed.** The worker exited with 0 while a shard was stalled, and 7 of 10 workflows went in doubt.
- **Cause.** A drain gave up after 6 s on a shard that had not said that it was clear.
- **Fix.** It waits for every shard, and after 60 s exits with 1.
- **Test.** `WorkerLifeTest`, which failed before. Its script holds.
- **Cost.** Stopping a worker takes a minute while a shard has no majority.
- **Also.** A worker with no link at all still exits after a second, so an intent that commits after a restart of every coordinator can end in a doubt.
