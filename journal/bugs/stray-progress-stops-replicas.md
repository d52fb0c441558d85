# A progress without its submission stopped every replica

- **Showed.** `BugsTest`, in the first whole CI after history files. Only a leader's bug logs such a fact.
- **Cause.** The new store asked for the workflow's history, and threw. The entry stays in the log, so each replica failed at each start.
- **Fix.** It is stored, with an empty history, as the old store did. The leader reports it.
