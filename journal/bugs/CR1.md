# CR1: a deadline failed an `at_once` whose only write had taken effect

Found by a tester of the core. Two items had one key, and the deadline passed during their write. The workflow failed with "item 1 stopped", and a resume after the window paged again.

- **Cause.** A stop gave up every member that had no write of its own, even if it waited for another member's.
- **Fix.** Such a member waits for a write of its batch that has its tool and key, and takes that one's reply. If that write does not complete, it is stopped as before. A cancel and a `together` go the same way.
- **Not chosen.** To go on waiting at the key's shard, which could pass the key to this member or to another workflow.
- **Test.** `EqualKeysTest`. Three of its four stories failed before.
- **Cost.** None.
