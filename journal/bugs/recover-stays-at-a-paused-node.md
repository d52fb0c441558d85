# `recover` never leaves a paused coordinator

**Found by** a model that checked a record of clients against the promises.

**Cause.** The client asked for a node's health only while a request that may be repeated was open. Any other stayed at the first address for its whole time-out.

**Fix.** With several addresses, such a request is sent only after that node's health has been asked. That costs it one round trip.

**Test.** The client's `ClusterTest.requestThatMustNotBeRepeatedIsNotSentToAPausedNode`.
