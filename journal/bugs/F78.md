# F78. An earlier firing that had got 503 took the new firing's place

Found by a tester of [F67](F67.md)'s fix, a model.

- **Showed.** A firing and its relapse both got 503. The first was tried again, and ran under the relapse's id with its own input. The relapse was then a repeat, and never ran.
- **Cause.** Only start times that had a workflow are remembered as earlier ones. Any other earlier start time counted as the present firing's, with no proof that the two overlap.
- **Fix.** Without [that proof](F79.md), such a delivery never answers for the present firing. If that is owed a workflow, the delivery starts one under its own start time.
- **Test.** `ReroutedFiringTest.anEarlierFiringThatGotNoWorkflowRunsBesideTheOneThatIsOwedOne`, which failed before.
- **Case.** It holds, 1 run of 1, and so does F67's.
- **Cost.** The earlier start time may be that of the other server of a pair. If it comes while the firing is owed a workflow, and shows no overlap, there are two workflows, as there are when the two arrive in the other order. A repeated page is better than a lost one.
- **What stays.** If the present firing has had its workflow first, the earlier one is a repeat and gets none. A workflow under an earlier start time is known only by its id, so a change of route can run it again while the present firing is still owed one, as in F67's open corner.
