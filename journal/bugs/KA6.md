# KA6 and KA7: two holes in the adoption of daemons

**Found by** a model, on a real pool's worker.

**KA6.** A daemon that kept handing over to a new process got `sender_stopped`, and acted afterwards. Each process ended before the scan of `/proc` reached it,
and its heir was not in the listing. Two scans only made that rarer. Now a scan counts only if no child of the worker ended during it.

**KA7.** A script started a helper and then became the worker by `exec`. Once the helper ended, nothing was reaped again: Linux shows one ended child at a time,
and that one was taken for Java's. Ten calls left 15 zombies. A child that Java has not reaped after 50 sweeps is now reaped too.

**Test.** `DaemonsTest`.
