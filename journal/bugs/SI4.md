# SI4: after a tool had moved, an open workflow still wrote at the old site

Found by the tester of pools and commands. One `apply` changed a runbook, and moved its write from a `url` in one pool to a `command` in another. A workflow of the old version then wrote in the old pool.

- **Cause.** Where the old request and the current place could not be joined, `RequestShape` returned the whole old tool. It did so too if the request did not suit the new credentials, and `ToolChoice` did if a write had become a read, or back.
- **Fix.** Such a definition is marked as stranded. A read with it fails unsent, and so does a write or a notice that has never left. The mark changes the digest, so an early reply of the old site is dropped, and an intent on its way is taken back. A write that may have left keeps its place, since only the same request may follow.
- **Missed at first.** A write that the old site had only refused, as a closed site does, was retried there, and so was one that a person called not applied. Each now fails. It cannot follow its tool, since all attempts of a write are promised one definition; a resume can.
- **A changed effect.** The manual says that a tool which has turned from a write into a read, or back, keeps its whole old definition in open workflows. It does, and no new field reaches them. But that definition names the old pool. To call it there is this bug, and the new pool has never had a tool with that effect, so the step fails unsent.
- **Not chosen.** To compare the tool with the catalog at each call. A read's name would not have changed, so its early reply and its retries would still have counted.
- **Test.** `MovedToolTest`. Nine of its ten stories failed before.
- **Cost.** Such a workflow fails, and so does its resume. The mark is the definition's `description`, so that the stored format is unchanged; a leader of the last release ignores it.
