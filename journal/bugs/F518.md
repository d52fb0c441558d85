# F518. `members remove` said that a node had left while it held replicas

Found by the tester of the operator's tools, a model.

- **Showed.** The coordinators crashed during a removal, and the leaving one came back last. The command said that it could be stopped. Without its disk, the metadata group had no leader.
- **Cause.** The command took a node's absence from the list as proof. A node with no topology lists only those that it can reach, and one that is cut off lists those that it last heard of.
- **Fix.** `GET /v1/cluster` names the `removed` coordinators, and the command waits until the node is named there and is no longer listed. From an earlier release it needs a `cluster_id`. Its first line no longer says to go by `status`, which has the same list.
- **Test.** `RareAnswersTest.aRemovalIsNotOverOnTheWordOfANodeThatHasNotHeardOfIt`, whose three cases failed without the fix.
- **Second fix.** Another tester removed one node twice, and a coordinator that had slept since the first removal vouched for the second. The command now believes no node that sees no leader of the metadata. A fourth case failed without that, and the tester's script holds, 1 run of 1. From reading, such a node could still mislead it in the moment between seeing a leader and catching up.
- **Cost.** One more field in an answer. Nothing new is stored, or sent between nodes.
- **Case.** With 12 shards and `--retry-for 120s`: before, it said "has left" 13 s after the crash, while the leaving node was still down. After, it waited until that node was back and held nothing. One run each. Three earlier runs, at a load average above 300, broke too early to show anything.
- **Third fix.** The node itself now keeps quiet: it names another coordinator as having left only while its copy of the metadata is current, and so holds every `members add` that was answered. It may always speak for itself, since a removed node gets no lease, and takes no replica that its own copy does not show. That also covers those who read the API without the command. A round at the metadata leader would prove no more, and needs a new message. The end of `MembershipTest.oneCoordinatorGrowsToSixAndLosesItsFounder` failed before. The race itself was not staged.
