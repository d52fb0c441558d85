# LB2. A request id made a cache's copy look fresh

Found by a tester of early GETs.

- **Showed.** A server kept replies by the parameters that it knew, and a gateway added a request id or the time to each. Probes came back at once where plain calls took 150 ms, and still counted. An early reply then answered a later workflow's read, 6 times of 6, and never in `serial` mode.
- **Cause.** A probe's time was judged only if its bytes equalled the plain call's.
- **Fix.** The time of a probe's first call is always judged.
- **Cost.** A tool that answers within 25 ms no longer starts early for having a clock in its replies. That loses 25 ms a read at most.
- **Test.** `CacheEvidenceTest.aQuickReplyMayBeACopyWhateverAGatewayAddsToIt`.
