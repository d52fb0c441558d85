# What a worker holds

Every place where a tool, a runbook or a peer decides the amount. Each named run used one real coordinator and a fresh pool's worker with a heap of 256 MiB, once before the fixes and once after. No worker died afterwards.

## What had no room

| Place | Run | Before | Now |
| --- | --- | --- | --- |
| A request, which its tool can make far larger than its arguments | 200 of 2.4 MB, from 3 KB each | Died | `RequestRoom` |
| The values of arguments, while a request is made | 8 of 1.5 MB, nested | Died | `ValueRoom` |
| The values of an MCP call's arguments, for as long as it was open | The same | Lost its link | They are encoded once, in `ValueRoom`. |
| The values of replies under 4 MiB, on four threads | 12 of 1 MB; 2 of 3.9 MB, with 1.9 million values | Lived; the second ended a heap of 128 MiB | `ValueRoom`, and a bound on one text's values |
| The values of one MCP result | 2 of 3.9 MB | Lost its link | The same |
| The values of commands' outputs, and of stdio results, on a thread each | 16 and 8 of 1.5 MB | Lost its link | The same |
| Replies to an MCP session's goodbye, and to its answers to pings | 150 of 3.5 MB | Died | Cut at 1 KiB |
| Tokens, and token servers' refusals | 50 clients, 3.5 MB each | Died | 128 KiB each, in a room. The cache is emptied at a thirty-second of the heap. |
| The definitions of tools that are known to be plain | 75 of 1.5 MB, with 128 MiB | Died | Emptied at 8 MiB |
| A job's id; a page's cursor | 90 of 3.5 MB | Died, both | They keep their reply's room. |
| The first 32 KiB of open writes' replies | 4,000 that stall, with 128 MiB | Died | A room like that of open reads |
| Answers to a stdio server's pings, which it never reads | A flood for 15 s | Lived, but nothing bounded the queue | 16 at once, as over HTTP |
| A stdio server's lines between calls | Read only | 8 MiB for each idle server | Dropped past 32 KiB |
| At a gateway, the objects of one report | [PC4](bugs/PC4.md) | Millions | 100,000 items, counted before they are built |

A request's size is known only once it is made. So one that finds no room is dropped and made again, and only the threads that make requests hold any that is not counted.
Requests do not share the replies' room: a slow tool would then keep that from replies for as long as it worked.

## What had room already

| Place | Bound |
| --- | --- |
| Replies' bodies, heads and chunks; commands' outputs; MCP events | `ReplyRoom`. See [WI3](bugs/WI3.md) and [HE4](bugs/HE4.md). |
| MCP replies that inflate | The same. 200 of 3.5 MB completed. |
| Large errors | The same, and only their start is masked. Ten of 9 MB of control characters failed their reads, and no more. |
| Orders | `OpenCalls.ORDERS` past 4 KiB. Smaller ones are bounded by their leaders' rooms for open calls. |
| Finished reads | 32 MiB |
| Writes' outcomes | A large one keeps its room until it is committed. |
| Compiled tools; a link's slots for tools | 16 MiB of source, softly held; 256 of 32 KiB |
| Digests, TLS contexts, names, disowned reads, spellings of secrets | 65,536; 256; those in use or 1,024; 10,000; 256 KiB |
| A command's standard error | Its last 2 KiB |
| A pool's frames, parcels, offers and waiting orders | 96 KiB each; a thirty-second of the gateway's heap; an eighth for the last two, past which the link that holds most is closed |

The fixed bounds add up to about 70 MiB, so a heap under 128 MiB is not safe.

`CostlyRepliesTest` has the requests and the values, and `TokensTest` the tokens. The other runs have no test of their own.

**Cost.** In a small heap, such calls take turns: the 200 requests, the cursors and the 4,000 writes were not done after a minute. Under 640 MiB, a text of very many values is refused.
