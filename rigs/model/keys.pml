/*
 * One shared key (KeyGuard, KeyClaim, Leader.onGranted) and the workflows that claim it.
 *
 * A message that has been sent stays deliverable for ever. Shards speak only of what they have
 * committed, so each move here is one committed batch, and a failover changes nothing. Whether a
 * single write is applied once is write.pml's question. Here, no two are applied in one window.
 */
#ifndef FLOWS
#define FLOWS 3
#endif
/* A workflow's shard has its number, and the key's is the last. backup.pml pauses their mail. */
#ifndef HEARS
#define HEARS(shard) true
#endif
#define BIT(n) (1 << (n))
#define NOBODY FLOWS

mtype = { CLAIMING, WRITING, APPLIED, OVER };
mtype flow[FLOWS] = CLAIMING;
byte holder = NOBODY;
bit hasReceipt;
/* Messages, as sets of workflows. */
byte granted, receipts, freed, recorded, shared;
/* The truth: whose write was applied, and whose window is still running. */
byte applied, running;

#define OPEN_FOR(w) (holder == w && !hasReceipt)

active [FLOWS] proctype workflow() {
  byte w = _pid;
end:
  do
  /* The workflow's shard. */
  :: atomic { HEARS(w) && flow[w] == CLAIMING && (granted & BIT(w)) -> flow[w] = WRITING }
  :: atomic { HEARS(w) && flow[w] == CLAIMING && (shared & BIT(w)) -> assert(applied); flow[w] = OVER }
  :: atomic { flow[w] == CLAIMING -> flow[w] = OVER } /* cancelled */
  :: atomic { flow[w] == WRITING && !(applied & BIT(w)) -> /* perhaps in doubt, for any time */
       assert(!running); applied = applied | BIT(w); running = running | BIT(w) }
  :: atomic { flow[w] == WRITING && (applied & BIT(w)) -> flow[w] = APPLIED; receipts = receipts | BIT(w) }
  :: atomic { flow[w] == WRITING && !(applied & BIT(w)) -> flow[w] = OVER; freed = freed | BIT(w) }
  :: atomic { HEARS(w) && flow[w] == APPLIED && (recorded & BIT(w)) -> flow[w] = OVER }
#ifdef BUG_FORGET_RECEIPT
  :: atomic { flow[w] == APPLIED -> flow[w] = OVER }
#endif
  :: atomic { HEARS(w) && flow[w] == OVER && (granted & BIT(w)) -> freed = freed | BIT(w) }
  :: atomic { (running & BIT(w)) -> running = running & ~BIT(w) }
  /* The key's shard. This workflow's claim may arrive at any time. */
  :: atomic { HEARS(FLOWS) && (holder == NOBODY || (hasReceipt && !(running & BIT(holder)))) ->
       holder = w; hasReceipt = 0; granted = granted | BIT(w) }
  :: atomic { HEARS(FLOWS) && hasReceipt -> shared = shared | BIT(w) }
  :: atomic { HEARS(FLOWS) && (receipts & BIT(w)) ->
       if :: OPEN_FOR(w) -> hasReceipt = 1 :: else fi; recorded = recorded | BIT(w) }
  :: atomic { HEARS(FLOWS) && (freed & BIT(w)) && OPEN_FOR(w) -> holder = NOBODY }
#ifdef BUG_OPEN_KEY_EXPIRES
  :: atomic { OPEN_FOR(w) -> holder = NOBODY }
#endif
  od
}
