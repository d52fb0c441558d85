# Very wide objects ended a coordinator that had many cores and little heap

Found by trying [what took no room](../memory-of-coordinators.md).

- **Showed.** 24 workflows passed an object of 380,000 members to a write. A node with 256 MiB, 24 shards and threads for 16 cores ran out in all three runs. It lived with 6 shards and 6 cores, and with 512 MiB.
- **Cause.** An object's members are nodes in a map until it ends, at about 40 MB for that one. Each leader's thread parsed one at once, outside every room.
- **Fix.** Past 10,000 members a parse takes a `WidePermit`, of which there is one for each 256 MiB. The node then lived in both runs.
- **Test.** `WideObjectsTest`.
- **Cost.** A leader's thread may wait for others' parses. That was not timed.
- **Tried in vain.** At most one leader's thread for each 128 MiB. Two of those and one evaluation still ended the node, in both runs.
- **A wrong lead.** Some writes were in doubt in these runs. The probe's own tool was starved by its parsing of the states, and with lists in their place all 24 completed.
- **Not covered.** The digest of a value builds a second such map, with no permit.
