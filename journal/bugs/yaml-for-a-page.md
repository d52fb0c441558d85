# A YAML reply that held HTML put its write in doubt

From [a tester's lead](../leads-of-workers.md).

- **Cause.** The fix of [WI5](WI5.md) looks for a root tag anywhere in all but XML and JSON.
- **Fix.** Declared YAML is judged by its start, as those are.
- **Cost.** None.
- **Test.** `UnusualRepliesTest.aPageDoesNotShowThatAWriteWasApplied`.
