# The examples could not be applied whole

0.2 documents `forkline apply examples/tools examples/runbooks`. Two new files there named a pool, and an `apply` is one change, so the whole command was refused. Five of the reviewers' cases broke on it.

Those examples are now in `examples/pools`. `SchemaTest` keeps pools out of `examples/tools`.
