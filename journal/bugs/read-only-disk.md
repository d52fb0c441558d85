# A read-only file system after a power cut

A lead from the tester of disks, a model. It is no bug.

- **Run.** All three coordinators were killed, and one came back with its data directory mounted read-only. Once.
- **What happened.** It exited with "lock: Read-only file system". The other two waited, and named it. After `forkline recover --accept-loss`, all six earlier workflows were there.
- **Why that is right.** Such a node is dead, and a dead replica may hold the only copy of a step once another has crashed. The manual says that the shard then waits, and now names this cause too.
- **Not built.** The node could answer polls from its files without taking part. That would spare the command, and needs a second way to open a replica.
