# F615. What followed a request wedged a node

Left open by [F612](F612.md), and shown by a model on real nodes.

- **How it showed.** Clients with no token each sent a request of HTTP/2 and most of another frame. With 192 MiB and 12,200 of them, every event loop waited for direct memory, and still did after they had gone. That lasted in one run of two. With 256 MiB the test's limit on open files came first, and the node lived.
- **Cause.** A request cleared all that `InputMeter` had counted. And one byte left over keeps its whole buffer of 16 KiB, which is a connection's whole allowance.
- **Fix.** It counts the buffers that the decoders keep, and for HTTP/2 the last read too. The same run left 1,365 connections open, and the node served throughout.
- **Test.** `ServerTest`, which failed without the fix.
- **Cost.** It reads a field of Netty's that is not public. An idle HTTP/2 connection whose last read was over 4 KiB counts for that much.
- **What went wrong on the way.** The first test for HTTP/1 failed with the fix, since a connection's first read is copied and keeps no buffer.

Over HTTP/1, 14,500 clients with a begun second request, or with 400 and more queued behind a long poll, were cut off and did no harm. TLS was tried only in the test.
