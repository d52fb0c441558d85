# Large arguments of dry runs ended coordinators

- **Showed.** 2,000 dry runs reached a write with 3.8 MB of arguments at the same moment. All three coordinators of 1 GiB ran out of memory.
- **Cause.** A dry run ends with those arguments as its output, and logged them without the memory budget that every other output waits for. An `end` step also passed that budget if a client's request had its turn begun.
- **Fix.** `Run.hasRoomFor` is asked wherever a turn begins, for an output, a dry run's arguments and an approval's message alike.
- **Test.** `LogRoomTest.theArgumentsThatDryRunsShow`.
