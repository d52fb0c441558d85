# F87. A refused `send_rest` still let a sharer's later writes go

Found by a tester of the operator's tools. It came with [Q13-send-rest](Q13-send-rest.md).

- **Showed.** After a restore, two people resolved one shared doubt at once. The word with `send_rest` got 409, and yet its workflow made its next write unasked, for the second time.
- **Cause.** The sharer's shard noted `send_rest` before the holder's had judged the word, and never heard of a refusal.
- **Fix.** The sharer is cleared only by a request that follows the holder's acceptance. Its step waits up to 5 s for that, or its next write would ask first.
- **Test.** `SendRestTest`, whose first story fails without the fix. The simulator now counts a sharer's word only once it is accepted.
- **Case.** The finder's script holds, 1 run of 1.
- **What went wrong.** A late word could drop a write, which is [F95](F95.md).
- **Cost.** A request of format 3; in an older format a sharer's next write asks again. After a refused word, the sharer goes on up to 5 s later.
