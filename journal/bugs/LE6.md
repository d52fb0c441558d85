# LE6: while one doubt of a group was resolved, the others lost their `args`

Found by the tester of the others' leads, in about 1% of the answers that were read during resolves.

- **Cause.** The log's doubts of a group hold no arguments, so the leader added them from its turn. That had none to give once it had settled a member ahead of the commit, before a new leader had begun it, or in a parked workflow.
- **Fix.** `GroupDoubts` goes by the logged writes. Only a shared key's text and the number of items still need the turn, and are left out at such a moment.
- **Not chosen.** To begin the turn for each reader, which would evaluate a dear step on the leader's thread.
- **Test.** The last two tests of `GroupDoubtsTest`. Their four stories failed before.
- **Cost.** None.
