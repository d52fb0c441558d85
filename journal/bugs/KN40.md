# KN40: the manual's command for applying the examples failed

- **Found by** the tester who ran the manual's commands.
- **Showed** on a new cluster: `forkline apply examples/tools examples/runbooks`, which two pages give, was refused for want of the pool `site`.
- **Cause.** `site.yaml` named that pool, and an `apply` is one change. Every test applied only the examples that it used.
- **Fix.** The examples that need a pool are in `examples/pools`.
- **Test.** `ManualCommandsTest` finds each such command in the manual, and runs it on a new cluster.
- **Cost.** Three example files have new paths.
