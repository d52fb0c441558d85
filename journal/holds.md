# When a hold takes effect, and whose it is

## The last look

A leader looked for a hold before it logged a write's intent, and never again. A commit can take seconds when a replica is slow, so
a write left well after its hold was answered. The manual hid that by calling a write released once its intent was committed, and the checker excused it.

The leader now looks again after the commit. We considered making the answer wait until every worker has sent or dropped what it was
given. That takes a round through every shard, and fails when one has no leader, which is when holds are most wanted. So the manual states the gap that is left: a write that a
worker already has.

The simulator's first strict rule failed in one seed of 2,000. A leader had been frozen between its last look and its socket, which no code can prevent, and the worker's
deadline bounds it. The rule now applies at the last look. The fault runs allow a call one second to arrive, and more only if a worker or a link was
struck then. A stalled log excuses nothing.

## Waits after the last look

A reading of the code found that an order could still wait in its coordinator after that look. One with large arguments waited for its worker to have room,
and a small one for the rest of its leader's event and for a full socket. An overloaded fault run had three small writes arrive 1.57 s after a hold. Its record
is gone, so we do not know where they waited.

The link's thread now looks once more, as it begins to write the order to the socket. It withdraws the order for a hold, for a cancel, or because its leader's term
is over. To drop the order would break the link's table of tool definitions, and to report it from the coordinator would race with a transfer that has begun.
So the order leaves with a deadline that has passed, and the worker, of either release, reports it as never sent. An order that has begun to leave is bounded only by its deadline.

## Whose hold it is

A namespace's admin could delete a hold that the cluster's admin had set. Refusing that while the log is applied would make old logs replay differently, and
old and new nodes disagree during an upgrade. Refusing it in the API would leave a race between the look and the change. So the metadata leader refuses
before it logs the command, and marks each command with the kind of its token. For a hold of the first release, which has only a name, the token of that name must belong to the
namespace and be older than the hold; otherwise a tenant could make a token with the name of a revoked one.

We wanted the catalog to keep deleted names itself, where it now searches the audit trail for them. Old logs hold holds that were accepted
by that search, and must replay the same, so the search would have had to stay beside its replacement. We left it.
