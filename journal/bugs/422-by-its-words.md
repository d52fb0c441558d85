# A 422 was known by its words

After a person's word, a 422 to a write with a secret in its bytes puts it back in doubt. `WriteMachine` looked for `HTTP 422` at the start of the error.
A reworded error would have failed such a write, though its tool may have applied it. No run showed a wrong answer.

The worker now marks the status in `Outcome.Rejected`. A link of format 3 cannot carry the mark, so only there `OlderTexts` reads the released words.
`RestoredSecretTest` gives each status the other's words.
