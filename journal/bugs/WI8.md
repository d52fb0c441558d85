# WI8. A stray byte failed a text reply

Found by the tester of the connectors (wire).

- **Showed.** With `replies: text`, one bad byte failed the read under `us-ascii` or `windows-1252`. So did a log that began with FF FE.
- **Cause.** Only UTF-8 was decoded leniently.
- **Fix.** If strict decoding fails for such a tool, bad bytes become U+FFFD. An unknown charset is then read as UTF-8, and a mark of UTF-16 counts only if the text has a zero byte.
- **Cost.** None.
- **Test.** `UnusualRepliesTest.aStrayByteHidesNoTextUnderAnyCharset`.
