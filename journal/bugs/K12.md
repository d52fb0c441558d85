# K12. The founder made workers drop later coordinators

Found by the project's own journal and tests.

- **How it showed.** Once a founder had restarted, the other coordinators heard no worker until it reached the metadata group.
- **Cause.** At each start it gave workers the list from its founding.
- **Fix.** Workers get only lists that the metadata group has sent.
- **Test.** `FounderTest`. It fails with the fix taken out.
- **Case.** `founder-captures-workers` holds, 1 run of 1.
