# Starved coordinators passed their shards on

A known issue of the [work that is set aside](../passing-shards-on.md).

- **How it showed.** While a cluster started on one core, its nodes called themselves sick for want of a lease ten times in a minute. Nineteen hand-overs failed.
- **Cause.** Leases lapse together, and one reading was enough against a peer's older word that it had one.
- **Fix.** The node must be alone without a lease for 2 s.
- **Test.** `LeaseLapseTest`, of the rule alone.
- **With the fix taken out.** Both tests fail without the 2 s. None runs the monitor that calls the rule.
- **Cost.** A node that really has no lease keeps its shards 2 s longer, unless the others take them.
