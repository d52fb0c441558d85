# MC3: an interrupted `forkline train` left its scratch cluster running

**Found by** a model, on real processes.

**Cause.** The nodes are detached, and the command ended them in a `finally` block, which a signal does not run.

**Fix.** A shutdown hook interrupts the command's thread, and waits until that has ended the load and the nodes, and deleted their files.

**Test.** `TrainCommandTest`.

**What is left.** SIGKILL still leaves them. A training that does not finish leaves the install without caches.
