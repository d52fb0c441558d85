# XW3: an approval that waited for room could be approved unshown

Found by the tester of the fixes of writes. It came from the room for long messages, and was never released.

- **Showed.** After a restart, `approve` got 200 for a step whose message had never been shown. One for a wrong step pushed it past the room.
- **Cause.** A request begins a new leader's turn at once, and that way did not ask for room.
- **Fix.** Both ways ask.
- **Test.** `MessageRoomTest.oneThatWaitsCannotBeDecidedUnderANewLeader`, seen failing.
- **Cost.** None.
