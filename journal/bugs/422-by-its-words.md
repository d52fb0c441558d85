# A 422 was known by words that were written twice

- **Found by.** Reading, during [the work that is set aside](../set-aside/README.md). No run showed a wrong answer.
- **Cause.** After a person's word, a 422 to a write with a secret in its bytes puts it back in doubt. `WriteMachine` looked for `HTTP 422` at the start of the error, and the worker spelt that by itself. A reworded error would have failed a write that its tool may have applied.
- **Fix.** Both take the words from `Outcome.naming`, which says that they are part of the protocol.
- **Not chosen.** A mark in `Outcome.Rejected`, as in that work. A pool's link stays in format 4, so the words must be read in any case.
- **Test.** No behaviour changed, so none failed before. `RestoredSecretTest` gives the leader the released words.
- **Cost.** None.
