# F4. A workflow completed past its deadline though its last write was refused

Found by the second tester of clients and connectors.

- **Showed.** With `on_error: continue` it ended as completed, and sent no notice.
- **Cause.** Once no step was left, only a cancel was looked for.
- **Fix.** Past its deadline it completes only if its last step did all that it asked for.
- **Test.** `DeadlineTest.aLateLastWriteThatTookNoEffectFailsItsWorkflow`. It failed before. The finder's script holds.
