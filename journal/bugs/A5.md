# A5. `approve` and `resolve` answered a later question

Found by a review of that code, by a model.

- **How it showed.** An approval timed out, and `forkline approve ID` approved the next one.
- **Cause.** The commands knew earlier questions only by a decision or a resolution.
- **Fix.** `approve` needs `--step` after any earlier step that may have been an approval. `resolve` needs it after any call that the runbook's definition does not show to be a read.
- **Test.** `ClientCommandsTest`.
- **Case.** `cli-answers-another-question` holds.
- **Cost.** `resolve` makes two more requests, and asks for `--step` more often.
