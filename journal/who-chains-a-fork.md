# The leader dispatches every call

A fork could run on by itself on a worker, which would save a round trip to the leader for each step.
That side was not built. A step takes 300 ms or more and the round trip well under one, so the most
it could win is a fraction of a percent. And speculation starts a chain's calls together, on guesses,
so there is little chaining left to do.

It would cost a great deal: workers would need runbooks, CEL, the predictor and a share of each tool's
limit, and two forks that rejoin could no longer share a call.

For the same reason a call goes to the less loaded of two workers, and not to the one that its
version hashes to. Hashing would let a new leader find a call without asking, but asking every worker
once per failover is one message each.
