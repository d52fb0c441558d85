/*
 * One write (WriteMachine, Delivery, worker.Attempts) with failover, cancel and resolve.
 *
 * A message that has been sent stays deliverable for ever, so loss, delay, doubling and reordering
 * are all covered. Each attempt has a worker of its own, which may die, or pause with the write in
 * hand. A person who resolves tells the truth and does not force. With DEDUPLICATES, the tool's
 * window is taken to outlast the attempts released within it, and a person may once ask for a new key.
 * With SETTLES, the tool has a check, which may miss a write that was applied, but never finds one that was not.
 */
#if defined(SETTLES) || defined(BUG_RESEND_WHAT_IS_NOT_FOUND) || defined(BUG_FIND_ANOTHER_WRITE) || defined(BUG_CANCEL_ENDS_THE_CHECK)
#define UNTOLD (mem.stage == IN_DOUBT -> IN_DOUBT : CHECKING)
#define TRIES 2
#else
#define UNTOLD IN_DOUBT
#endif
#ifdef BUG_NEW_KEY_LIVE_SENDER
#define DEDUPLICATES
#define TRIES 2
#endif
#ifndef TRIES
#define TRIES 3
#endif
#ifdef BUG_NEW_KEY_LIVE_SENDER
#define MAY_RENEW true
#else
#define MAY_RENEW (!mem.senders)
#endif
#define BIT(n) (1 << (n))

mtype:stage = { DUE, RELEASED, IN_DOUBT, APPLIED, FAILED, WITHDRAWN, CHECKING };
#define SUCCEEDED 0
#define NOT_APPLIED 1
#define REJECTED 2
#define UNKNOWN 3
#define NOT_SENT 4

typedef Write { mtype:stage stage = DUE; byte attempts, senders, heard, oldKey; bit maybe, doubted, halted }
Write mem, disk; /* the leader's memory, and the log */

mtype:desk = { UNHEARD, IN_HAND, ENDED, DEAD };
mtype:desk desk[TRIES] = UNHEARD;
byte reports[TRIES];        /* outcomes that the worker has sent */
byte releases, acks, late;  /* sets of attempts: dispatched, acknowledged, past their deadline */
byte atTool;                /* requests that the tool may yet apply */
byte effects;
byte usedKeys;              /* the keys under which the tool has applied it */
bit cancelAnswered, troubled;

/* The first oldKey attempts have the old key, once there is a new one. */
#define KEY(a) (disk.oldKey > 0 && a >= disk.oldKey -> 2 : 1)
#define UNSURE (mem.maybe || mem.senders)
#define SETTLED(w) (w.stage == APPLIED || w.stage == FAILED || w.stage == WITHDRAWN)
#if defined(DEDUPLICATES) || defined(BUG_RESEND)
#define MAY_RESEND true
#else
#define MAY_RESEND false
#endif

inline copy(to, from) {
  to.stage = from.stage; to.attempts = from.attempts; to.senders = from.senders;
  to.heard = from.heard; to.oldKey = from.oldKey;
  to.maybe = from.maybe; to.doubted = from.doubted; to.halted = from.halted
}

inline sendAgain() {
  if
  :: UNSURE -> mem.stage = UNTOLD /* no window, or it is over */
  :: !UNSURE && mem.halted -> mem.stage = WITHDRAWN
  :: !mem.halted && (!UNSURE || MAY_RESEND) -> mem.stage = DUE
  fi
}

inline giveUp() { mem.stage = (mem.doubted || UNSURE -> UNTOLD : FAILED) }

inline hear(a, outcome) {
  first = (mem.senders & BIT(a)) != 0;
  current = mem.stage == RELEASED && mem.attempts == a + 1;
  mem.heard = mem.heard | BIT(a);
  if
  :: SETTLED(mem)
  :: else ->
     mem.senders = mem.senders & ~BIT(a);
#ifdef BUG_SECOND_REPORT
     first = 1; mem.maybe = mem.maybe && outcome != NOT_SENT;
#endif
     if
     :: outcome == SUCCEEDED -> mem.stage = APPLIED
     :: outcome == UNKNOWN && first ->
        mem.maybe = 1; mem.doubted = 1;
        if :: current -> sendAgain() :: else fi
     :: (outcome == NOT_APPLIED || outcome == NOT_SENT) && first && (current || mem.stage == IN_DOUBT || mem.stage == CHECKING) ->
        if :: sendAgain() :: outcome == NOT_APPLIED && !mem.halted -> giveUp() fi
     :: outcome == REJECTED && current -> giveUp()
     :: else
     fi
  fi;
  first = 0; current = 0
}

inline report(a, outcome) { desk[a] = ENDED; reports[a] = reports[a] | BIT(outcome) }

inline apply() {
#ifdef DEDUPLICATES
  if
  :: usedKeys & KEY(a)
  :: else -> usedKeys = usedKeys | KEY(a); effects++; assert(effects <= 1)
  fi
#else
  effects++; assert(effects <= 1)
#endif
}

active [TRIES] proctype attempt() {
  bit first, current;
  byte a = _pid;
end:
  do
  /* The worker. */
  :: atomic { (releases & BIT(a)) && desk[a] == UNHEARD && !(late & BIT(a)) -> desk[a] = IN_HAND }
  :: atomic { (releases & BIT(a)) && desk[a] == UNHEARD -> /* an inquiry, or a late release */
#ifdef BUG_NO_TOMBSTONE
       reports[a] = reports[a] | BIT(NOT_SENT)
#else
       report(a, NOT_SENT)
#endif
     }
  :: atomic { desk[a] == IN_HAND ->
       if
       :: apply(); report(a, SUCCEEDED)
       :: report(a, NOT_APPLIED)
       :: report(a, REJECTED)
       :: troubled = 1; atTool = atTool | BIT(a); report(a, UNKNOWN)
       :: troubled = 1; atTool = atTool | BIT(a); desk[a] = DEAD
       fi }
  :: atomic { (atTool & BIT(a)) ->
       atTool = atTool & ~BIT(a);
       if :: skip :: apply() :: desk[a] == ENDED -> apply(); report(a, SUCCEEDED) fi }
  :: atomic { (releases & BIT(a)) && desk[a] != DEAD -> troubled = 1; desk[a] = DEAD }
  :: atomic { (releases & BIT(a)) && !(late & BIT(a)) -> late = late | BIT(a) }
  :: atomic { desk[a] == ENDED && (acks & BIT(a)) && (late & BIT(a)) -> desk[a] = UNHEARD }
  /* The leader, about this attempt. */
  :: atomic { (reports[a] & BIT(SUCCEEDED)) -> hear(a, SUCCEEDED) }
  :: atomic { (reports[a] & BIT(NOT_APPLIED)) -> hear(a, NOT_APPLIED) }
  :: atomic { (reports[a] & BIT(REJECTED)) -> hear(a, REJECTED) }
  :: atomic { (reports[a] & BIT(NOT_SENT)) -> hear(a, NOT_SENT) }
  :: atomic { (reports[a] & BIT(UNKNOWN)) || (desk[a] == DEAD && (mem.senders & BIT(a))) -> hear(a, UNKNOWN) }
  od
}

active proctype leader() {
end:
  do
  :: atomic { mem.stage == DUE && mem.attempts < TRIES ->
       mem.senders = mem.senders | BIT(mem.attempts); mem.attempts++; mem.stage = RELEASED;
#ifdef BUG_EARLY_RELEASE
       apply()
#endif
     }
  :: atomic { mem.stage == RELEASED -> troubled = 1; mem.doubted = 1; sendAgain() } /* silence */
  :: atomic { !mem.halted -> mem.halted = 1; if :: mem.stage == DUE -> sendAgain() :: else fi }
  :: atomic { mem.stage == IN_DOUBT && effects > 0 -> mem.stage = APPLIED }
  :: atomic { mem.stage == CHECKING ->
       if
       :: effects > 0 -> mem.stage = APPLIED
       :: mem.stage = IN_DOUBT /* its time is over */
#ifdef BUG_FIND_ANOTHER_WRITE
       :: mem.stage = APPLIED
#endif
#ifdef BUG_RESEND_WHAT_IS_NOT_FOUND
       :: effects == 0 && !mem.senders -> mem.maybe = 0; sendAgain()
#endif
#ifdef BUG_CANCEL_ENDS_THE_CHECK
       :: mem.halted && effects == 0 -> mem.stage = WITHDRAWN
#endif
       fi }
#ifdef BUG_RESOLVE_LIVE_SENDER
#define STOPPED true
#else
#define STOPPED (!mem.senders)
#endif
  :: atomic { mem.stage == IN_DOUBT && effects == 0 && !atTool && STOPPED ->
       mem.senders = 0; mem.maybe = 0; mem.doubted = 0; sendAgain() }
#ifdef DEDUPLICATES
  /* A new key. A cancelled write sends nothing, so it needs none. */
  :: atomic { mem.stage == IN_DOUBT && !mem.halted && !mem.oldKey && effects == 0 && !atTool && MAY_RENEW ->
       mem.oldKey = mem.attempts; mem.senders = 0; mem.maybe = 0; mem.doubted = 0; mem.stage = DUE }
#endif
  :: atomic { /* A batch commits, and what waited for it leaves. */
       assert(!cancelAnswered || mem.attempts == disk.attempts);
       copy(disk, mem);
       releases = BIT(disk.attempts) - 1;
       acks = disk.heard;
       cancelAnswered = disk.halted }
#ifdef BUG_EARLY_ACK
  :: atomic { acks = acks | mem.heard }
#endif
  :: atomic { copy(mem, disk) } /* a new leader */
  od
}

active proctype promises() {
end:
  atomic {
    assert(effects <= 1);
    assert(disk.stage != APPLIED || effects == 1);
    assert((disk.stage != FAILED && disk.stage != WITHDRAWN) || effects == 0);
    assert((disk.stage != IN_DOUBT && disk.stage != CHECKING) || troubled) /* failover alone causes no doubt */
  }
}
