# Two seeds that nobody has traced (open)

Both came in the last 50,000 seeds of the release, and have marked tests in `SimulationTest`. Whether the product or the oracle is wrong is not known, so they count as the product's.

| Id; seed | What the trace shows |
| --- | --- |
| copy-in-a-seed; 30349862 | Two workflows of one shard make the same shareable read, while another coordinator is paused and logs stall. The first call is still open, and its offer to share is repeated. The second gets 409 for a copy, and that failure is committed. The oracle takes the first for an extra or lost copy. |
| limit-in-a-seed; 30322093 | A tool allows one call at a time, and has a write open. That write's leader is paused for 2 s, during a growth. Another shard's new leader is then allowed a call, and sends a second write. |

**Next.** Replay each with `forkline sim --replay`.
