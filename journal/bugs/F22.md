# F22. An upgrade changed a shared key that reads an optional input

Found by a tester of the fixes. It came with [U4](U4.md).

- **Showed.** A key held `input.?region.orValue('all')`, and no `region` was given. Two workflows shared a page before the upgrade, and a third paged again after it, within the window.
- **Cause.** That expression gives `null` in the original [dialect](../dialects.md), and `all` in the revised one. A key is stored only as a digest of its text.
- **Fix.** `KeySpeller` works out a key in every dialect. The cluster's format says which spelling is claimed, whatever the workflow's own dialect. Under format 3 a claim first asks about each former spelling that differs, and shares or awaits a write that holds it. Only a key that was granted under an earlier format counts there, and a spelling that may be coarser [needs equal arguments too](F71.md). No such key is granted after the rise.
- **Not chosen.** Locking every spelling in the order of their digests needs no fence. It would cost two more commits for ever, and let unrelated keys wait for each other.
- **Test.** `KeyAcrossReleasesTest`. Its first story was marked as failing before, and the others were checked by mutation. The finder's script was run once, beside two other clusters on three cores, and was cut off after 110 s with no verdict. A later run held.
- **Cost.** A key is evaluated three times. Where spellings differ, a claim takes one more round trip for each. A workflow from before the upgrade claims the revised spelling after it. A claim that crosses the rise can wait a second.
- **Limits.** [F74](F74.md) is open. The fence had a gap at a change of leader, which is [F215](F215.md).
