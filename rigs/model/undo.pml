/*
 * Undoing (UndoTurn): two writes and their undos, with failover, doubts, a deadline and both cancels.
 * write.pml has the way of each attempt, which is one step here.
 *
 * Writes 0 and 1 are the steps', and 2 and 3 their undos. Which undo is due is not logged: each leader
 * works it out from the applied steps and the count of logged undos.
 */
#define N 2
#define TRIES 2

mtype = { NONE, RELEASED, IN_DOUBT, APPLIED, FAILED, DEADLINE, UNDO, PLAIN };
typedef Progress {
  byte applied, undone;
  mtype stage = NONE; /* of the one open write */
  byte write, intents, attempts;
  mtype stop = NONE;
  bit undoing, undoFailed, ended
}
Progress mem, disk; /* the leader's memory, and the log */

byte left;           /* how many intents have left */
mtype report = NONE; /* what the worker says of the last */
byte effects[2 * N];

#define DUE (N + mem.applied - 1 - mem.undone)
#define IDLE (mem.stage == NONE && !mem.ended)
#ifdef BUG_DEADLINE_STOPS_AN_UNDO
#define HALTED (mem.stop == PLAIN || mem.stop == DEADLINE || (mem.stop != NONE && !mem.undoing))
#elif defined(BUG_UNDO_AFTER_A_PLAIN_CANCEL)
#define HALTED (mem.stop != NONE && !mem.undoing)
#else
#define HALTED (mem.stop == PLAIN || (mem.stop != NONE && !mem.undoing))
#endif

inline copy(to, from) {
  to.applied = from.applied; to.undone = from.undone; to.stage = from.stage; to.write = from.write;
  to.intents = from.intents; to.attempts = from.attempts; to.stop = from.stop;
  to.undoing = from.undoing; to.undoFailed = from.undoFailed; to.ended = from.ended
}

inline release(which, tries) { mem.stage = RELEASED; mem.write = which; mem.attempts = tries; mem.intents++ }

active proctype leader() {
  do
  :: atomic { IDLE && !mem.undoing ->
       if
       :: mem.stop == PLAIN -> mem.ended = 1
       :: mem.stop == DEADLINE || mem.stop == UNDO -> mem.undoing = 1
       :: mem.stop == NONE && mem.applied < N -> release(mem.applied, 1)
       :: mem.stop == NONE && mem.applied == N -> mem.ended = 1
       :: mem.stop == NONE -> mem.undoing = 1 /* A read fails. Under the next leader it may not. */
       fi }
  :: atomic { IDLE && mem.undoing ->
       if
       :: HALTED || mem.undoFailed || mem.undone == mem.applied -> mem.ended = 1
#ifdef BUG_WRITTEN_ORDER
       :: else -> release(N + mem.undone, 1)
#else
       :: else -> release(DUE, 1)
#endif
       fi }
  :: atomic { mem.stage == RELEASED && left == mem.intents -> mem.stage = report }
  :: atomic { mem.stage == APPLIED -> /* Its entry is logged in the batch that forgets it. */
       mem.stage = NONE;
       if
       :: mem.write < N -> mem.applied++
       :: else ->
#ifdef BUG_FORGET_BEFORE_THE_ENTRY
          copy(disk, mem);
#endif
          mem.undone++
       fi }
  :: atomic { mem.stage == FAILED ->
       mem.stage = NONE;
       if
       :: mem.write < N -> mem.undoing = 1
#ifdef BUG_GO_ON_AFTER_A_FAILED_UNDO
       :: else -> mem.undone++
#else
       :: else -> mem.undoFailed = 1
#endif
       fi }
  :: atomic { mem.stage == IN_DOUBT -> /* A person tells the truth. */
       if
       :: effects[mem.write] -> mem.stage = APPLIED
       :: !effects[mem.write] && HALTED -> mem.stage = NONE
       :: !effects[mem.write] && !HALTED -> release(mem.write, mem.attempts + 1)
#ifdef BUG_UNDO_PAST_A_DOUBT
       :: HALTED && !mem.undoing -> mem.stage = NONE
#endif
       fi }
  :: atomic { !mem.ended && mem.stop == NONE && !mem.undoing -> mem.stop = DEADLINE }
#ifdef BUG_REPEAT_REVIVES_AN_UNDOING
  :: atomic { !mem.ended -> mem.stop = UNDO }
#else
  :: atomic { !mem.ended && mem.stop != PLAIN -> mem.stop = UNDO }
#endif
  :: atomic { !mem.ended -> mem.stop = PLAIN }
  :: atomic { /* A batch commits. */
       assert(mem.intents == disk.intents || disk.stop == NONE || (disk.stop != PLAIN && mem.write >= N));
       copy(disk, mem) }
  :: atomic { copy(mem, disk) } /* a new leader */
  :: disk.ended -> break
  od;
  assert(left == disk.intents);
  assert(effects[0] + effects[1] == disk.applied && effects[N] + effects[N + 1] == disk.undone);
  assert(!disk.undoing || disk.stop == PLAIN || disk.undoFailed || disk.undone == disk.applied)
}

active proctype worker() {
end:
  do
  :: atomic { left < disk.intents ->
       left++;
       assert(disk.write < N || effects[disk.write - N]);           /* only what was applied */
       assert(disk.write != N || effects[1] == effects[N + 1]);     /* last first */
       assert(disk.write >= N || !(effects[N] || effects[N + 1]));  /* no step after an undo */
       if
       :: effects[disk.write]++; report = APPLIED
       :: report = FAILED
       :: effects[disk.write]++; report = IN_DOUBT
       :: disk.attempts < TRIES -> report = IN_DOUBT
       fi;
       assert(effects[disk.write] <= 1) }
  od
}
