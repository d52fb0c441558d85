# F512. A numeric cursor beside a page's number passed for a count

Found by a tester of the fixes, as a lead. It is what remained of [F52](F52.md).

- **Showed.** `next` gave `{since: body.next, page: args.page + 1}`. The cursor expired, `outcome` accepted the 404, and the first page passed for the list.
- **Cause.** One number that moved on again made the whole turn a count. A number that stayed might be a default, such as `limit`.
- **Fix.** For a number that has changed and then stays, `PageCounts` evaluates `next` on the last reply with each whole number one higher. A cursor follows, and a default does not.
- **Test.** Two rows of `PagesTest.aSecondPageMayBeMissingOnlyIfItsNumberWasCounted`. Both failed before. The scripts of F38 and F52 still hold, 1 run of 1 each.
- **Cost.** One more evaluation for such a page. A counted list that also passes on a number from its reply, such as a total, fails at a 404.
