# Catching up fills a small heap (open)

- **Found by** a tester, on real processes, in two runs of two.
- **Showed.** Three coordinators had 256 MiB each and 64 shards. One was paused while 448 replies of 1 MB were logged. About 13 s after it woke, it ran out of memory and exited. The other two ran on.
  With a seventh of the replies it held. So it did with 24 shards and 168 replies, on a build from just before the smaller log segments.
- **Likely cause,** by reading. Each shard's leader sends up to 4 MiB in a request, the follower reads them all at once, and no budget counts them. No heap was dumped.
  The runs on 0.3 and on 1 GiB did not end in time, so it is not shown that the larger requests are to blame. Nor was the node started again.
- **Next.** Have a follower take room before it reads a large request, and write a marked test.
