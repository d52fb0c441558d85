# HE7: many large notices ended every coordinator

Found by the stress tester. 2,000 workflows failed at once, each with 3.8 MB of arguments in `on_failure`, and coordinators of 1 GiB ran out of memory.

- **Cause.** A notice took no room between its evaluation and the log. Nor did a workflow's `output`, or that of an `end` step.
- **Fix.** All three take a `LogRoom` until they are committed. Without room the value is dropped and worked out again later, and the notice stays owed. The log holds one owed notice, so a group's further doubts are shown only once theirs can follow, and a write's failure waits for it too.
- **Not chosen.** The steps' room. A failing read holds that while its notice is made, so the two could wait for each other.
- **One notice takes no room.** That is a doubt's, if its step carries on and fails in the same move. It takes 8 MiB of replies in that step, 192 MiB in the workflow, or a list that an upgrade has shifted. A notice has at most 4 MiB, and such a workflow sends one.
- **Test.** `LogRoomTest` stalls the log and weighs the leader. All nine stories failed before.
- **Cost.** A value that finds no room is worked out twice.
