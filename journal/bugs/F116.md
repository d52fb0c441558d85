# F116. An unwanted job was not cancelled if its worker's links had closed

Found by a tester of the core.

- **Showed.** A job's worker was paused for 13 s, and the workflow completed on another. The first woke, went on polling, and sent no cancel in the 15 s watched. After a pause of 5 s, which leaves the links open, it cancelled within 0.7 s.
- **Cause.** A leader sent each `Forget` once, and one for a worker with no link is dropped.
- **Fix.** The leader remembers which open reads it has told a worker to drop, and tells it again when it rejoins.
- **Test.** `UnwantedJobTest`, which failed before.
- **Cost.** One map entry for each unwanted read, until it ends.
- **Case.** The tester's script holds, 1 run of 1: both jobs were cancelled 2.1 s after their worker woke.
