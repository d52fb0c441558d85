# F19. A refused guess failed its step

Found by a tester of the fixes.

- **Showed.** A tool shed speculative calls with a long `Retry-After`. The step failed with no confirmed call, and the fallback team was paged.
- **Cause.** The fix of [G3](G3.md) took any attempt's refusal for the tool's last word.
- **Fix.** A guess's pause is waited out, up to a minute past the retry time. Past that, the step makes its own attempt.
- **Test.** `RetryTimeTest.aGuessThatItsToolShedsFailsNoStep`. The finder's script holds only if it waits 25 s longer, since the pause is now waited out.
- **Cost.** Two promises conflict here, and the serial run's result wins: that one attempt is made inside the guess's `Retry-After`.
- **What went wrong.** A hedge's pause still ended the retries of the attempt beside it, under that one's error. About one simulator seed in 1,500 showed it.
