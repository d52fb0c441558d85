# A leader that stepped down purged what an absent replica needed

Suspected by a model that read `Engine.trimLog`.

- **Cause.** It took the least that its running senders held. If they had just stopped, that was the whole log, and the absent replica then needed a snapshot.
- **Fix.** The result counts only if it still leads in that term.
- **Test.** `CatchUpTest#norIfItsLeaderStepsDownJustAsItTrimsItsLog`, which deposes it between the two lines.
- **Cost.** None.
