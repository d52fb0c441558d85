# F613. A change that its client had given up undid that client's next one

A model's lead from reading `Lobby`, shown by another on a real node.

- **How it showed.** A client with no `Forkline-Request` timed out at a paused node, hung up, and sent its next change there. That got 200, and the first was made after it. An old definition won in 18 of 40 tries, and a release lifted the later hold in 15 of 40.
- **Cause.** Not the lobby's order, as was guessed: it happened as often with nobody in the lobby, since four event loops race. Only marked requests were dropped once their sender had gone ([N3](N3.md)).
- **Fix.** So is every admin's `PUT` or `DELETE`. The same runs then undid none of 80.
- **Test.** `LateCopiesTest`, which failed without the fix.
- **Cost.** One turn of the event loop for each such change. A client that hangs up without awaiting the answer may have its change dropped.
- **Limit.** A change that was read before the pause, or whose proxy keeps the connection, can still be made late. That takes the header, as the API's page says.
