# F412. A search's id that equals a number in `next` passes for a count

Found by a tester of the fixes. It is what remains of [F515](F515.md). **It is open.**

- **Showed.** Only page 1 named the search's id, which was 1, and `next` had `+ 1`. The search expired before page 3, `outcome` accepted the 404, and two pages of four passed for the list. Other ids failed the read, as they should.
- **Cause.** `PageCounts` takes a value that it finds in the text of `next` for a default. It tries only the last reply shifted, and that had no id.
- **Test.** `PagesTest.soMayOneThatEqualsANumberInNext` is expected to fail.
- **Why it is open.** No fix has been tried. A list could remember that an earlier turn brought a cursor.
