# F612. Four more ways to fill a node's heap

Seen by the model that fixed [F601](F601.md), and tried by another on real nodes with 256 MiB, once each.

| Tried | What happened | Fix | Test |
| --- | --- | --- | --- |
| 15,000 idle connections with TLS and HTTP/2 | They took 213 MB, and were still under the bound. | With TLS, one for each 32 KiB of heap. | `ServerTest` |
| Connections with no token that never end a block of HTTP/2 headers | The node lived, but held 546 MB in all, and nothing counted the buffers. | `InputMeter` counts what has not become a request. | `ServerTest` |
| 20 lists of 600 approvals with long messages | The node exited. | A shard leaves out messages past its share, and the page ends there. | `LongMessagesTest` |
| 12 inputs of 2 MiB, of small objects, at once; a definition of 4 MB of them, or of 8 million lines | Each ended the node. | `TreeCost` estimates the tree first. A large one counts among the open requests, and one of over half the heap gets 413. | `GreedyClientsTest` |
| Five such definitions of 1 MB, one after another | The node exited, since it kept each compiled. | The cache holds them softly. | `SmallHeapTest` |
| 55,000 long polls from five nodes, for one workflow | The leader lived. They took 26 MB there, but that grows with the nodes. | `LongPolls` bounds them. | `LongPollsTest` |
| The same with a state of 30 KB; and 11,000 whose node is paused | The leader's heap filled with answers, and it barely lived. | A link that is far behind takes only small answers. | `FullLinkTest` |

Each test failed without its fix.

- **Cost.** Half as many connections with TLS: 131,000 with 4 GiB. Under 1 GiB, an output or definition that is all punctuation gets 413. One such output of 4 MiB had been read with 256 MiB, using 204.
- **What went wrong on the way.** The first test of unfinished TLS records passed without the fix, because a handshake has a time limit of its own.

Two more ways were seen by reading. They are [F614](F614.md) and [F615](F615.md).
