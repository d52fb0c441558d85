# F217. A bulk resolve dropped `send_rest` for sharers

Found by reading the code. [Q13-send-rest](Q13-send-rest.md) had fixed only the single resolve.

- **Showed.** After a restore, the manual's bulk command listed 70 workflows that shared a page. One completed, and 69 asked again at their next write.
- **Cause.** Each write gets one word, at its sender, and the sharers were only looked at.
- **Fix.** As in [F87](F87.md), each listed sharer is told to await the verdict, and is cleared once its sender has accepted the word.
- **Test.** `BulkTest.sendRestReachesTheListedSharersOnceTheirSenderHasAcceptedIt`, which failed before, and two stories of the new request in `SendRestTest`.
- **Case.** All 70 complete, and a sharer that was not listed still asks, in one run each of `applied` and `not_applied`.
- **Cost.** Two more requests for each such sharer, one of them new in format 3. In an older format, or if the sender takes over 5 s, a sharer's next write asks again.
