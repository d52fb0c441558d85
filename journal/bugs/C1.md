# C1. A quote or backslash in a condition stopped its shard

Found by a review of the decision core.

- **Showed.** With `matches(r'error \d+')` in a condition, every leader of the shard threw.
- **Cause.** `Questions` printed each test and compiled that text again. CEL's printer does not escape strings.
- **Fix.** A question is built from its checked subtree, and its text only names it. Below format 3 such a submission gets 503, since an older leader would still throw on it.
- **Test.** `UsesTest`. With the round trip put back, its tests of quotes and backslashes failed. The original case holds.
- **Cost.** During an upgrade, such a runbook waits for its end.
