# As a container's first process, a worker reaped no orphans

From [a tester's lead](../leads-of-workers.md).

- **Cause.** Java reaps only what it has started. Each process that outlived its parent stayed as a zombie, which also still answers `kill -0`.
- **Fix.** Such a worker reaps its other children every 2 s. It leaves alone the programs that it has started, since Java takes one that another has reaped for a success.
- **Cost.** None.
- **Test.** `SignalledWorkerTest.asAContainersFirstProcessItReapsWhatItsCommandsLeave`.
