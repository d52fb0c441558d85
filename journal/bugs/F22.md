# F22. An upgrade changes a shared key that reads an optional input

Found by a tester of the fixes. It came with [U4](U4.md). **It is open.**

- **Showed.** A key held `input.?region.orValue('all')`, and no `region` was given. Two workflows shared a page before the upgrade, and a third paged again after it, within the window. The finder's script still shows it.
- **Cause.** That expression gives `null` in the original [dialect](../dialects.md), and `all` in the revised one.
- **Test.** `AcrossTheThirdFormatTest.aKeyMadeOfAnInputThatIsNotGivenHolds` is marked as failing.
- **Why it is open.** As for [F13](F13.md), honouring both spellings means claiming two keys for one write. That was not attempted.
