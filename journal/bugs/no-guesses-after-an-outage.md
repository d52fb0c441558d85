# No guesses for ten minutes after a tool's outage

- **Showed.** At the peak, the tools were cut off for 20 s. Workflows that came 30 to 40 s later had no guess, and waited 18.7 s.
- **Cause.** Time-outs make a server count as swamped, and only ten minutes ended that.
- **Fix.** 5,000 answers end it too. A small server gets fewer in that time, so it rests as long as before. A rest for a `Retry-After` is kept apart, and answers do not end it.
- **Test.** `MassTimeoutsTest`.
