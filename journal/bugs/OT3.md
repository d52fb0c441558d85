# OT3. With five replicas, a restored cluster confirmed from two disks

Found by the tester of the fix of [OP2](OP2.md).

- **How it showed.** The founder handed a shard with three replicas to a node whose config named only the founder. That one confirmed 12 approvals, and two wiped disks lost them.
- **Cause.** Each node took the number of copies to wait for from its own config.
- **Fix.** The metadata keeps how many coordinators the founder names, from before it takes in its first peer. It follows the founder's config whenever that node leads the metadata group.
- **Tried first.** At least two copies in any cluster of two or more. That is enough for three replicas, and stays for a cluster that spreads before format 5. Counting those that have joined would stop a running cluster whenever it took in one more.
- **Test.** `FounderTest#aJoinerWaitsForAsManyCopiesAsTheFounderDoes`.
- **Cost.** None.
