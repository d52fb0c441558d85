# F601. Eight ways for clients to fill a node's heap

Found by a model that went through `docs/reference/bounds.md`, and tried each suspect on a node with 256 MiB.

| What ended the node | Cause | Fix |
| --- | --- | --- |
| 5,000 bulk requests; 1,500 deliveries of 200 small alerts | Each item took a thread, and each alert a tree, which nothing counted. | They count among the open requests and the bodies. |
| 1,000 bodies of 60 KB | A tree of forty times the text was kept until the answer. | It counts too. |
| 400 timelines; 200 definitions with aliases | Any number were worked on at once. A timeline made a tree of each step's arguments. | `Turns` lets a few through, for lists too. The tree is gone. |
| One body of 4 MiB, a byte at a time | Each part was an object. | Small parts are joined. |
| 1,500 requests whose headers never end, with no token | 6,000 short headers take 900 KB. | `MeteredDecoder` counts them as unread answers are. Connections are bounded by the heap too. |
| 10,000 long polls that are answered at once | A request kept its whole reply while its stream lasted. | It lets go, and answers count while they wait for their thread. |

- **Test.** `SmallHeapTest`. Before the fixes, its first version ended the node in each way but the last; some of its counts were lowered afterwards, to save time. `RouteThrottleTest` and `ServerTest` test the parts. Its tests of lists and of unread answers were not seen to end the node.
- **Cost.** More 503s in a storm of alerts, bulk requests or lists. With 1 GiB, about a dozen previews run at once.

## Runs that failed

- Alerts still ended the node after the first fix, which counted a batch only once it was parsed.
- The long polls passed three times, and then ended the node once, which showed the last row. Since that fix, about 116 MiB stay in use. Four rounds in a row passed too, but reached 200 MiB, probably because a connection that is cut off gives its share back before its streams have closed.
- Two runs hung through faults of the test: a wait with no end, and a port that another test had claimed.

Requests that queue behind a long poll on HTTP/1.1 were tried in two forms, and did not end the node. Why is not known.

Four more ways were seen by reading. They are [F612](F612.md).
