# F408. A node that had just started judged requests by the first format

Found by the promises checker (V70).

- **Showed.** Twice in 2,828 requests, a coordinator that had run for some seconds refused a preparation with 400, saying that it needs an upgrade. The cluster had format 3.
- **Cause.** Until it hears from the metadata group, a node has only its disk's format, and an empty disk has the first. By reading, a change to the catalog that it took in that time also went without the third format's rules.
- **Fix.** The API asks `Coordinator.format()`, which answers 503 until then. A note for the audit trail does not ask, since `recover` must work on just such a node.
- **Test.** `NewNodeTest`, which got the 400 before.
- **Cost.** Such a node answers a change with 503 at once, where it used to wait for the metadata leader.
