# F101. A node is ready while a replica that is moving away is short of data

A lead of the tester of the operator's tools, a model. Another model followed it.

- **How it showed.** By reading. A node that was wiped during a move answered 200 at `/readyz` without its outgoing replica. An operator who then wiped the next node would leave two of three short of data.
- **Cause.** `Readiness` looked only at the members that a group is to have. Raft counts the old ones until the move ends.
- **Fix.** An outgoing replica counts while it is missing, stopped or recovering.
- **Test.** `ReadinessTest`, of which two stories failed without the fix.
- **Case.** It has none, and was not shown on real processes.
- **Cost.** A node that returns while it is being replaced is not ready until the open moves have ended.
- **On the way.** Counting every outgoing replica that is not ready was dropped: each ordinary move would make a sound node unready for a moment.
