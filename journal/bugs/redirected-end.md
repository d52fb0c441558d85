# A later page that redirected to a 404 ended its list

From [a tester's lead](../leads-of-workers.md).

- **Cause.** `end` went by the last status alone, so a redirect to a missing page for signing in cut the list short.
- **Fix.** It counts only if every redirect kept the page's parameters and last segment.
- **Cost.** Otherwise the read fails.
- **Test.** `PagesTest.anEndCountsOnlyIfItAnswersForThatPage`.
