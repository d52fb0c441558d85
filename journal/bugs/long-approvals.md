# Approvals' long messages ended a coordinator, and again after its restart

Found by trying [what took no room](../memory-of-coordinators.md).

- **Showed.** 4,000 workflows waited 30 s, and then each came to an approval with 65,000 characters. A node of 256 MiB ran out after about 2,900, and did so again when it was restarted.
- **Cause.** Every replica keeps a live workflow's progress on its heap, with the message. The heap's guard refuses only new workflows.
- **Fix.** A message of over 1,024 characters takes a `MessageRoom` until its step ends. Without room it is dropped and evaluated again. The room is the shard's, since followers hold the messages too, and a node's room would be overdrawn further at each restart.
- **Test.** `MessageRoomTest`, of which four of five stories failed before. 1,500 seeds also pass with a room for one message.
- **Cost.** Past the room, an approval is not shown until others have ended, and its `timeout` begins only then. A node that is already in this loop needs more heap once.
- **Not chosen.** To keep messages on the disk, which would make nobody wait. A live progress is stored only with snapshots, so that changes the store, its lists and a growth's copies.
- **A slip.** The room at first kept the workflow's submission, and so its large input. `ArgsRoomTest` caught that.
