# W1. A second coordinator with a taken id voted

Found by a review of the worker and the links between nodes.

- **How it showed.** With one config copied and its id left as it was, two pairs of nodes were each a majority. Up to 428 accepted workflows were lost.
- **Cause.** Any beat gave its id a new Raft address, and the empty copy was refilled as a wiped member would be.
- **Fix.** A beat names its cluster only once its sender's disk does. `Strangers` ignores, link by link, a beat without one that gives a member new addresses, and a second process of an id whose first still speaks. `Mover` and the metadata leader take addresses only from such beats as pass. The copy itself joins nothing while it hears the original. Each logs why.
- **Test.** `UnknownPeersTest`, `ClusterBindingTest`. Both fail with the fix taken out.
- **Case.** `two-nodes-one-id` holds, 1 run of 1: none of 337 workflows was lost.
- **Cost.** A coordinator that has never held a replica needs a new id to change its addresses. A cloned disk cannot be told from the original, so it is ignored only while the other speaks. A copy that runs an older release still names the cluster.
