# Two fault rules could fail a right cluster whose tools were starved

One fault run in CI broke both. Its record is gone, so `StarvedToolTest` shows that a right leader gives each symptom, and not that this run had that cause.

| Rule | What a right cluster does | The rule now |
| --- | --- | --- |
| `GUESS_IS_MARKED` | An optional read really fails, and the next is sent unmarked. The leader is lost before it commits that, and under the next one the optional read succeeds. No guess was made, and the early reply is not used. | Allows exactly the arguments that follow from that failure, after 15 s in which the tools were seen to be slow. |
| `CANCEL_STOPS_WRITES` | A notice is resent after each time-out, until the cancel. The tool reads all its copies afterwards, and the rule took each for a retry of the one before. | Allows copies with one key, at a tool that deduplicates, if the tools were slow from the cancel until the copy arrived. |

With prompt tools both are as strict as before. The simulator checks the release after a cancel exactly.
