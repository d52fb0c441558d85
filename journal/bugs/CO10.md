# CO10: the Cluster page was wrong about pools

- **Found by** the tester of the console.
- **Showed.** It said that no tool is called while a pool's worker called them, and did not warn of a pool with no worker. A workflow's page named neither tool nor pool.
- **Cause.** The warning looked only at the cluster's own workers.
- **Fix.** It looks at pools too, and the workflow's page names both.
- **Test.** `SideBySideTest.aPoolWithNoWorkerIsNamed`.
- **Cost.** A pool that nothing uses raises the warning as well.
