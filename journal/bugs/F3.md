# F3. A poll gave up one round early

Found by the second tester of clients and connectors.

- **Showed.** With `every: 10s` and `for: 20s`, it failed after 10 s, and a service that had recovered was rolled back.
- **Cause.** The calls' own time pushed the last round just past `for`.
- **Fix.** A round is made if its pauses fit in `for`, and the round before was answered in time.
- **Test.** `PollRoundsTest.theCallsOwnTimeDoesNotCostAPollItsLastRound`. The original case holds.
- **Cost.** The last round can leave after `for`, by as much as the earlier calls took.
- **What went wrong.** A shorter last pause was considered, but rounds are promised to be `every` apart.
