/*
 * One write (WriteAttempts, WriteMachine, WriteDriver, WorkerState) with failover, cancel and resolve.
 * The leader keeps a list of attempts, and only EFFECT says what they add up to.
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
#define MAY_RENEW (!ANY(mem, OPEN))
#endif
#define BIT(n) (1 << (n))

mtype:stage = { DUE, RELEASED, IN_DOUBT, APPLIED, FAILED, WITHDRAWN, CHECKING };
#define SUCCEEDED 0
#define NOT_APPLIED 1
#define REJECTED 2
#define UNKNOWN 3
#define NOT_SENT 4

/* An attempt's result. One that has not been made counts as REFUSED. */
#define REFUSED 0
#define OPEN 1
#define LOST 2
#define DONE 3

/* doubted is the set of attempts with a caveat. found is an APPLIED that a person or a check has added. */
typedef Write { mtype:stage stage = DUE; byte attempts, result[3], doubted, heard, oldKey; bit found, halted }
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
#define ANY(w, r) (w.result[0] == r || w.result[1] == r || w.result[2] == r)

/* WriteAttempts.effect. A refusal with a caveat is enough to send again or to withdraw, but not to fail. */
#define YES 0
#define NO 1
#define MAYBE 2
#define TO_RESEND false
#ifdef BUG_FAIL_AFTER_A_DOUBT
#define TO_FAIL false
#else
#define TO_FAIL true
#endif
#ifdef BUG_OPEN_IS_NOT_APPLIED
#define UNPROVEN(w) ANY(w, LOST)
#else
#define UNPROVEN(w) (ANY(w, OPEN) || ANY(w, LOST))
#endif
#define EFFECT(w, strict) (w.found || ANY(w, DONE) -> YES : (UNPROVEN(w) || (strict && w.doubted) -> MAYBE : NO))
#define UNSURE (EFFECT(mem, TO_RESEND) != NO)
#define SETTLED(w) (w.stage == APPLIED || w.stage == FAILED || w.stage == WITHDRAWN)
#if defined(DEDUPLICATES) || defined(BUG_RESEND)
#define MAY_RESEND true
#else
#define MAY_RESEND false
#endif

inline copy(to, from) {
  to.stage = from.stage; to.attempts = from.attempts;
  to.result[0] = from.result[0]; to.result[1] = from.result[1]; to.result[2] = from.result[2];
  to.heard = from.heard; to.oldKey = from.oldKey;
  to.found = from.found; to.doubted = from.doubted; to.halted = from.halted
}

inline writeOff() { mem.result[0] = REFUSED; mem.result[1] = REFUSED; mem.result[2] = REFUSED; mem.doubted = 0 }

inline find() { mem.found = 1; mem.stage = APPLIED }

inline sendAgain() {
  if
  :: UNSURE -> mem.stage = UNTOLD /* no window, or it is over */
  :: !UNSURE && mem.halted -> mem.stage = WITHDRAWN
  :: !mem.halted && (!UNSURE || MAY_RESEND) -> mem.stage = DUE
  fi
}

inline giveUp() { mem.stage = (EFFECT(mem, TO_FAIL) != NO -> UNTOLD : FAILED) }

inline hear(a, outcome) {
  first = mem.result[a] == OPEN;
  current = mem.stage == RELEASED && mem.attempts == a + 1;
  mem.heard = mem.heard | BIT(a);
  if
  :: SETTLED(mem)
  :: else ->
#ifdef BUG_SECOND_REPORT
     first = 1;
#endif
     mem.result[a] = (outcome == SUCCEEDED -> DONE : (!first -> mem.result[a] : (outcome == UNKNOWN -> LOST : REFUSED)));
     if
     :: outcome == SUCCEEDED -> mem.stage = APPLIED
     :: outcome == UNKNOWN && first ->
        mem.doubted = mem.doubted | BIT(a);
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
  :: atomic { (reports[a] & BIT(UNKNOWN)) || (desk[a] == DEAD && mem.result[a] == OPEN) -> hear(a, UNKNOWN) }
  od
}

active proctype leader() {
end:
  do
  :: atomic { mem.stage == DUE && mem.attempts < TRIES ->
       mem.result[mem.attempts] = OPEN; mem.attempts++; mem.stage = RELEASED;
#ifdef BUG_EARLY_RELEASE
       apply()
#endif
     }
  :: atomic { mem.stage == RELEASED -> troubled = 1; mem.doubted = mem.doubted | BIT(mem.attempts - 1); sendAgain() } /* silence */
  :: atomic { !mem.halted -> mem.halted = 1; if :: mem.stage == DUE -> sendAgain() :: else fi }
  :: atomic { mem.stage == IN_DOUBT && effects > 0 -> find() }
  :: atomic { mem.stage == CHECKING ->
       if
       :: effects > 0 -> find()
       :: mem.stage = IN_DOUBT /* its time is over */
#ifdef BUG_FIND_ANOTHER_WRITE
       :: find()
#endif
#ifdef BUG_RESEND_WHAT_IS_NOT_FOUND
       :: effects == 0 && !ANY(mem, OPEN) -> writeOff(); sendAgain()
#endif
#ifdef BUG_CANCEL_ENDS_THE_CHECK
       :: mem.halted && effects == 0 -> mem.stage = WITHDRAWN
#endif
       fi }
#ifdef BUG_RESOLVE_LIVE_SENDER
#define STOPPED true
#else
#define STOPPED (!ANY(mem, OPEN))
#endif
  :: atomic { mem.stage == IN_DOUBT && effects == 0 && !atTool && STOPPED ->
       writeOff(); sendAgain() }
#ifdef DEDUPLICATES
  /* A new key. A cancelled write sends nothing, so it needs none. */
  :: atomic { mem.stage == IN_DOUBT && !mem.halted && !mem.oldKey && effects == 0 && !atTool && MAY_RENEW ->
       mem.oldKey = mem.attempts; writeOff(); mem.stage = DUE }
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
    assert(EFFECT(disk, TO_RESEND) != YES || effects == 1);
    assert(EFFECT(disk, TO_RESEND) != NO || (effects == 0 && !atTool));
    assert((disk.stage == APPLIED) == (EFFECT(disk, TO_RESEND) == YES));
    assert(disk.stage != FAILED || !disk.doubted); /* a write that was ever doubted does not fail */
    assert(disk.stage != APPLIED || effects == 1);
    assert((disk.stage != FAILED && disk.stage != WITHDRAWN) || effects == 0);
    assert((disk.stage != IN_DOUBT && disk.stage != CHECKING) || troubled) /* failover alone causes no doubt */
  }
}
