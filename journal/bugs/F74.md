# F74. An upgrade still changed some shared keys

Found by a tester of the fixes. It is what remained of [F13](F13.md) and [F22](F22.md).

- **Showed.** A key read a field that a tool's `output` works out with `body.?severity == 'critical'`. Two workflows shared a page before the upgrade, and a third paged again within the window.
- **Cause.** Only the key's own expression was evaluated in each dialect. A tool's `output` and a list's items kept the values of the workflow's own. And a coarser spelling counted only once its write had a receipt.
- **Fix.** `FormerKeys` infers further spellings, which a claim asks about and is never granted. So a wrong inference cannot join two keys of new workflows, and it needs [equal arguments](F71.md) unless only an exponent differs.

  | What changed | How its former value is found |
  | --- | --- |
  | A list's item | The list is evaluated in the original dialect too. |
  | A comparison in a tool's `output` | There no optional equalled a constant, so `BlindComparisons` works the value out without the reply. |
  | `string()` of a fraction, in either | The digits are written with their exponent again. |

  A write that is open or in doubt now tells its key's shard the digest of its arguments.
- **Test.** `FormerKeysTest`, and stories in `KeyAcrossReleasesTest`. The one of an item was marked as failing before. The finder's script holds from both releases, and so do those of F13, F22 and F71, 1 run of 1 each, before the part about open writes was added. With it, this one from the second release and F71's held again. Six stories fail with the fix taken out.
- **What went wrong.** The first form took a loop's `@result` for a slot, and threw for any `output` with a loop. An example's test found that before a leader used it.
- **Cost.** A keyed list is evaluated twice, and a key up to five times. Each inferred spelling is one more round trip. There are two sent fields of format 3.
- **What was left.** Three forms can still repeat once, and each has a story that is marked as failing.

  | Form | Why |
  | --- | --- |
  | A coarser key whose arguments differ from run to run | No fix is possible. The earlier release stored one digest for `eu` and for `us`. With other arguments, a repeat of `eu` leaves the same state as a first page for `eu` after one for `us`, which must be sent. |
  | A workflow that is running as the upgrade ends, and one that starts later | The first one's outputs were made by the old rules, and their replies are gone. So its new spelling cannot be known. For an item it could, but a wrong pairing in a claimed key would join two items, and lose a write. |
  | An `output` whose former value came from the reply, as in `body.?a == 1 ? 'x' : body.b`, or from a loop | No leader has the reply. We traced a design in which workers send each dialect's output, and did not build it. That second value would have to pass through pages, jobs, shared reads, preparations and receipts, and be stored with each step, for ever. |

  A repeated page does less harm than a lost one.
- **Built for the second form, and undone.** The older workflow's key is stored as one of an earlier format, and it asks about each key that its blind comparisons may give in the revised dialect. Both need equal arguments. The stories passed, unless the two came to the key at the same moment. A tester then showed that it [loses writes](F409.md).
- **Tried for the last form.**

  | Idea | Result |
  | --- | --- |
  | Share any earlier format's receipt of that tool with equal arguments | Built for one shard, and undone. The open story passed, and another lost a page that every release sends: `p1` of a silver tier, after `gold` of a minor alert. Those two stories give a leader the very same events, so no rule in a leader passes both. |
  | Put such a write to a person | Not built. It needs the same test, so that page would wait for somebody whom it was meant to wake. |
  | Keep the original dialect until the old windows have passed | Not built. Those workflows open new windows under the old spelling, so the change only moves, and they keep the wrong values meanwhile. |
  | Workers send each dialect's output | Traced, and not built. That second value would have to pass through pages, jobs, shared reads, preparations and receipts, and be stored with each step, for ever. |
- **In the end.** The inference is gone, with the classes and tests named above. [A person decides](../older-keys.md), which `KeyAcrossReleasesTest` checks.
