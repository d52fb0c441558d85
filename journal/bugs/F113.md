# F113. A cluster of five was never balanced during an upgrade

Found by a tester of the fixes, who saw it once.

- **Showed.** While five coordinators were being upgraded from the first release, `balanced` stayed false for 100 s, and nothing moved.
- **Cause.** The status planned its moves as if the format had been raised. The metadata group grows to five only then.
- **Fix.** It plans with the cluster's format.
- **Test.** `BalanceTest`, which fails with the fix taken out of `Balance`. No test shows that `Survey` passes the cluster's format. It was not run again on a cluster.
- **Cost.** None.
