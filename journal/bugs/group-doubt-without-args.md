# A member's doubt lacked its arguments

The log's doubts of a group hold no arguments, so the leader added them from the group's turn. It had none to ask in two cases: a new leader had not yet worked out the group, or it had settled the member since the commit that it was answering from.

A request about a workflow in doubt now begins its turn first. A member that has left its turn is described from the store's order, which is as committed as the doubt. That lacks only `sent_at` and a shared key's text.

Both have stories in `TogetherTest`, which failed before.
