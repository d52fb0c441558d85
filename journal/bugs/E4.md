# E4. After a short cut, a mended tool went back to its old definition

Found by the tester who extended the promises checker, a model.

- **How it showed.** A `PUT` that changed nothing was served again after the next `PUT`.
- **Cause.** As in [E3](E3.md), and a command that changes nothing is not remembered.
- **Fix.** As in E3. After an unanswered try, `Proposer` also logs a note under the command's id before it answers, which holds in every format and across leaders.
- **Test.** `LateProposalsTest`.
- **Case.** `short-cut-undoes-a-definition` holds.
- **Cost.** One more round after an unanswered try. Below format 3, a late `members remove` is not dropped.
