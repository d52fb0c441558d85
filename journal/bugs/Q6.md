# Q6. `backup` waited a day for a paused coordinator

Found by the tester of the operator's tools, a model.

- **How it showed.** It printed nothing, while the other nodes were well.
- **Cause.** A download never moved on, and its deadline was a day.
- **Fix.** It moves on like any repeatable request, and may stand still for two minutes.
- **Test.** `ClusterTest`.
- **Case.** `backup-waits-on-a-paused-node` holds, in 2 s.
- **Cost.** A download that moves begins again.
