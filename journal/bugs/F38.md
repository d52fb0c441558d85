# F38. An expired cursor ended the list

Found by a tester of the fixes.

- **Showed.** Page 2 got a 404 that `outcome` accepts, and the first page passed for the whole.
- **Cause.** Any `next` that read `args` was taken to count its pages.
- **Fix.** Each turn of a page is judged by what it changes. It is a count only if nothing but numbers changes, and `next` reads one of them.
- **Test.** `PagesTest.aCursorThatHasExpiredFailsTheReadThoughNextReadsTheArguments`. The finder's script holds, 1 run of 1.
- **Cost.** A numeric cursor that `next` also reads from `args` still looked like a count, until [F52](F52.md).
