# M2. Dead coordinators kept the living from agreeing on the time

Found by the tester of the replicated core.

- **How it showed.** With three replaced nodes still listed, a restart of the three living ones never ended.
- **Cause.** A start waited for a majority of all that were listed.
- **Fix.** Only coordinators that replicas belong on count, here and where a node judges that it has lost most others. After 10 s, any two clocks that agree, or any three, are enough.
- **Test.** `ClusterClockTest`. It fails with the fix taken out.
- **Case.** `dead-ones-stop-the-clock` holds, 1 run of 1. `dead-members-stop-the-clock` broke once, on the mistake in [S4](S4.md). After that was mended it holds, 1 run of 1.
