# HE7: many large notices ended every coordinator

Found by the stress tester. 2,000 workflows failed at once, each with 3.8 MB of arguments in `on_failure`, and coordinators of 1 GiB ran out of memory.

- **Cause.** A notice took no room between its evaluation and the log. Nor did a workflow's `output`, or that of an `end` step.
- **Fix.** All three take a `LogRoom` until they are committed. Without room the value is dropped and worked out again later, and the notice stays owed. The log holds one owed notice, so a group's further doubts are shown only once theirs can follow, and a write's failure waits for it too.
- **Not chosen.** The steps' room. A failing read holds that while its notice is made, so the two could wait for each other.
- **Left.** A step that fails for its size, or for a shifted list, just after it has carried on past a doubt, still makes that doubt's notice without room.
- **Test.** `LogRoomTest` stalls the log and weighs the leader. All nine stories failed before.
- **Cost.** A value that finds no room is worked out twice.
