# J3. The console counted down to the wrong end

- **Showed.** With `deadline: 10m`, an approval of 30 minutes was listed as timing out in 29, and a long wait as going on by itself.
- **Cause.** A list's row holds only the logged phase, which knew nothing of the deadline.
- **Fix.** From format 4 the phase holds the deadline if that comes first, and `waiting.deadline` shows it. To log the earlier time as `until` needed no format, but a step with `on_error: continue` might then time out first, and go on to a write. A wait that began before the upgrade shows its own end.
- **Test.** `TruthTest.aDeadlineThatComesFirstIsTheEndThatIsShown`, in Chromium.
