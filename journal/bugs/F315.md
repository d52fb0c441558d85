# F315. Two corners of a restore's doubts

Leads of a tester of the operator's tools. Only stories have shown them.

- **Showed.** A cancel of a key's holder, whose write was with a worker in the backup, took `restored` off its doubt. A sharer with `on_doubt: continue` then carried on with no decision. And a write that a hold had taken back went to its tool's old definition once it was resolved.
- **Cause.** A cancel counted as a decision if the write may have been applied. The number that a person's word names hid that no attempt had left.
- **Fix.** No cancel decides for a shared key. Such a write is marked as never released when a person is asked.
- **Test.** Two stories in `OlderDoubtsTest`, which fail without the fix.
- **Cost.** A cancelled holder with `on_doubt: continue` stays in doubt until it is resolved, as one without does.
