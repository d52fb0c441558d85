# KA5: a survivor of release 0.3 leads without a restore

**Found by** a model that lost two upgraded coordinators in the middle of an upgrade. After `recover`, six of six pages were sent again, and a revoked token worked.

**Cause.** The survivor has the only log, so it leads, and 0.3 knows nothing of eras. The manual only advised to upgrade first.

**Fix.** No new era begins until each replica that answers, and each coordinator that runs, is known to have this release. `recover` names the others.
The first fix refused only for an older node that was linked. The metadata group then still went on, and the revoked token worked.

**Test.** `EmptyMajorityTest.consentIsRefusedWhileANodeOfAnOlderReleaseCouldLead`.
