# F320. After a cancel, `--restored` no longer found a doubt that still needed a resolve

Found by a tester of the operator's tools. It is what remained of F315 for a write with no shared key.

- **Showed.** A write was with a worker in the backup. After a cancel its workflow stayed in doubt, but `resolve --all --restored` said "No workflow fits".
- **Cause.** `WriteMachine.halt` counted a person's cancel as a decision about any write with no shared key, even one that stayed in doubt.
- **Fix.** A cancel decides nothing about a step's write that the backup shows may have been applied.
- **Test.** `RestoreTest.aCancelDecidesNothingAboutAWriteThatWasWithAWorker`, which failed before. The finder's script holds, 1 run of 1.
- **Cost.** With `on_doubt: continue` too, such a workflow now waits for a resolve after a cancel, as docs/guides/operations.md says. It used to end at once.
