# A pool's worker that drained behind a paused gateway left a doubt

- **Found by.** A tester, a model, as a lead.
- **Showed.** A write's order was held back, its gateway paused, and its worker sent SIGTERM. The worker exited with 0 after 3.8 s, and that write stayed in doubt. Without the signal, all 24 completed.
- **Cause.** Such a drain ended after 3 s, whether or not any leader could reach the worker to ask.
- **Fix.** The 3 s must pass on one link that answers. The worker stops waiting for that after 15 s of silence, or 30 s in all. The same run then took 8.4 s, and all completed.
- **What failed.** Two earlier runs showed nothing. One held no order back, and in the other the first new dial worked.
- **Test.** `PoolDrainTest` has the new rule, and so could not be run without it.
- **Cost.** A pool's worker that is stopped just after its cluster takes up to 15 s.
