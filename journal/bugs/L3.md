# L3. One late repeat made a relapse pass for the old firing

Found by a review of that code, by a model.

- **How it showed.** After a stall of 52 s, a relapse never paged.
- **Cause.** A delivery of a group of one was taken to be at most 15 s old.
- **Fix.** The rule's annotation `forkline_seen_at` gives the sender's own clock. Without it, 305 s are allowed. A resolved firing gains no more proof.
- **Test.** `FiringsTest`, `WebhookTest`. `ShippedAlertmanagerTest` now gives its rule the annotation, as the manual says to.
- **Case.** `late-repeat-swallows-relapse` holds.
- **Cost.** Without the annotation, restarting Alertmanager less than six minutes after Prometheus repeats pages. A delivery that is over 305 s late can still swallow a relapse there.
- **What went wrong on the way.** A new story failed at first because it mixed deliveries with and without the clock; the story was wrong.
