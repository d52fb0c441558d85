# F511. A sharer in doubt took another key's reply after a change of leader

Found by a reading of [F71](F71.md)'s fix, by the model that worked on [F74](F74.md).

- **Showed.** In a story only. After an upgrade, a workflow shared a doubt under its own key. A new leader asked about the key's former, coarser spelling again, and committed the receipt of an unrelated write.
- **Cause.** A step that showed any doubt needed no equal arguments, since we took that doubt for the former spelling's.
- **Fix.** That holds only for the write whose doubt it shows.
- **Test.** `KeyAcrossReleasesTest.norEndItsWaitForADoubtUnderItsOwnKey`, which failed before.
