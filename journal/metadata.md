# A catalog on every node, and on no step's path

Once a runbook's `PUT` is answered, every node must be able to use it. Yet workflows must go on while the metadata group elects.

| Option | Why not, or why |
| --- | --- |
| Ask the group at each submission | One group would carry the whole cluster's submissions, and each election would stop them all. |
| Ask only when a name is unknown | A replaced runbook or a revoked token looks known. |
| Wait for every node's acknowledgement | One dead node would block all changes. |
| Acknowledgements, or else the end of a lease | Chosen. A dead node delays one change by 4 s. It costs two small rounds a second. |

The first three were only reasoned about. Each node keeps one question open at the leader, which is its acknowledgement, its subscription
and its lease request at once. A lease is counted from before the question was sent, and ends within 4 s of the start of an append that
succeeded. So a new leader needs no record of old leases.

## Writes on a lapsed lease

At first a node whose lease had lapsed went on releasing writes, for fear that a long election would stop every page in the cluster. So a hold
could be answered while a cut-off coordinator kept paging, just when an operator relies on it most. Now such a node releases nothing. The lease
is several elections long, so what this costs is the loss of the group's majority: with more coordinators than replicas, that stops the writes of
shards that are themselves healthy. The alternative, only reasoned about, was to answer a hold once every node has it. One dead node would then
leave the operator without an answer, and still say nothing about what that node does.

A second look, also only reasoned, tried to take the metadata group off the writes' path by logging each hold in every shard. Then a hold
cannot be answered while any one shard lacks a majority, which is when an operator is likeliest to want one. The lease stays.

Such a workflow shows as `running`, not as held: nobody has to act, and a long poll must not wake.

## Found later

- **A newcomer never joined.** It dialled only the coordinators in its config, and the metadata leader was not among them. Every test had listed
  all of them; growing a cluster of real processes found it. Beats now carry the leader's address.
- **A lone founder's old disk** says that it is the only member, so it has nobody to catch up from. Waiting for the config's coordinators at
  every start would let one dead node block a restart. So the disk listed the groups that had never begun to move, and the node asked only while there
  were any. That left two holes, which [safe-recovery.md](safe-recovery.md#a-replica-that-seems-to-be-alone) closes.
- **A new token did not protect a restored cluster.** The operator gives it to every machine, also one that still has its old disk, whose terms are
  later. Writing the restore procedure showed it. Each data directory now records its cluster's id, and Raft's greeting signs it.
- **Asking twice to go on after a full stop** starved the election, as each forcing raised the term to pass. A test that polled found it.
