# After a forced resolve, a shared key could swallow a page past its window

- **Found by.** The simulator, in seed 32413 of `5d216d7d`.
- **Cause.** A person wrote off a paused worker's attempt with force, and that worker then sent it. The next attempt got the tool's stored reply, and the key's window
  was dated from that reply alone, 12 s late. The rule was as old as the two bounds of a window.
- **Fix.** For a tool that deduplicates, the earlier bound is the first attempt's, also if another attempt was written off with force or refused after a time-out.
- **Test.** `LateReportTest.orAboutOneThatWasWrittenOffWithForce`.
