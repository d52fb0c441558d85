# Two fault rules could fail a right cluster whose tools were starved

One fault run in CI broke both. Its record is gone, so `StarvedToolTest` shows that a right leader gives each symptom, and not that this run had that cause.

| Rule | What a right cluster does | The rule now |
| --- | --- | --- |
| `GUESS_IS_MARKED` | An optional read really fails, and the next is sent unmarked. The leader is lost before it commits that, and under the next one the optional read succeeds. No guess was made, and the early reply is not used. | Allows exactly the arguments that follow from that failure, after 15 s in which the tools were seen to be slow, and if a fault could take the leader within 3 s of the call. It allows the reverse too: a real reply whose leader was lost, and then a failure. |
| `CANCEL_STOPS_WRITES` | A notice is resent after each time-out, until the cancel. The tool reads all its copies afterwards, and the rule took each for a retry of the one before. | Allows copies with one key, at a tool that deduplicates, if one slow spell of at least a time-out covers the cancel and the copy. |

Slow probes that overlap count as one spell. `ExcusesTest` pins each of these limits, and four of its cases fail on the rules as they were at 92c5f46e. The simulator checks the release after a cancel exactly.
