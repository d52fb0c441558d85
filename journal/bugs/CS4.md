# CS4: a coordinator that is down shows as a lag of the whole log

**Found by** a model that tried the console in Chromium.

**Cause.** A new leader takes a follower to hold nothing until that answers.

**Fix.** A silent follower's lag counts from what the last leader knew all to hold. The status leaves out replicas on coordinators that do not answer, which it names anyway.

**Test.** `FiguresTest.aCoordinatorThatIsDownLeavesNoLagAndWorkflowsGoOn`.
