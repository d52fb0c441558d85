# K10. A job was not cancelled if its submit's reply was large

Found by the project's own journal, simulator and tests.

- **Showed.** It ran on, and its place was freed.
- **Cause.** The body of an unwanted call was thrown away, and with it the id.
- **Fix.** Only the reply to a fetch may be dropped.
- **Test.** `JobCallsTest`, which failed before. The original case holds.
- **Also.** The test first hung, because it waited for the wrong kind of report.
