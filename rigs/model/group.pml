/*
 * Writes side by side (WriteTurn): three items, two at a time, with failover, a stop, several
 * doubts at once, and a resume. write.pml has the way of each attempt, which is one step here.
 *
 * A person's word names an index and an attempt, is true when it is spoken, and stays deliverable
 * for ever. A settled write is forgotten in the batch that logs it as an item.
 */
#define N 3
#define WIDTH 2
#define TRIES 2
#define BIT(n) (1 << (n))

mtype = { NONE, RELEASED, IN_DOUBT, APPLIED, FAILED, UNSENT };
typedef Group { mtype stage[N] = NONE; byte attempts[N]; bit stopped, ended }
Group mem, disk; /* the leader's memory, and the log */

byte left[N];           /* the latest attempt that has left */
mtype report[N] = NONE; /* what its worker says of that one */
byte denied[N];         /* the set of attempts that a person has called not applied */
byte effects[N];
bit resumed;

#define SETTLED(i) (mem.stage[i] == APPLIED || mem.stage[i] == FAILED || mem.stage[i] == UNSENT)
#define FIRST_APPLIED (mem.stage[0] == APPLIED && mem.stage[1] == APPLIED)
#ifdef BUG_BATCH_PAST_A_DOUBT
#define MAY_BEGIN(i) (i < WIDTH || (mem.stage[0] == APPLIED && mem.stage[1] == IN_DOUBT))
#else
#define MAY_BEGIN(i) (i < WIDTH || FIRST_APPLIED)
#endif
#ifdef BUG_NO_INDEX
#define DENIED(i) (denied[0] | denied[1] | denied[2])
#else
#define DENIED(i) denied[i]
#endif
#ifdef BUG_END_AT_FIRST_FAILURE
#define OVER (mem.stage[0] == FAILED)
#else
#define OVER (SETTLED(0) && SETTLED(1) && (!FIRST_APPLIED || SETTLED(2)))
#endif
#ifdef BUG_RESUME_FROM_FIRST_FAILURE
#define INHERITED(i) (mem.stage[i] == APPLIED && mem.stage[0] == APPLIED)
#else
#define INHERITED(i) (mem.stage[i] == APPLIED)
#endif

inline copy(to, from) {
  for (k : 0 .. N - 1) { to.stage[k] = from.stage[k]; to.attempts[k] = from.attempts[k] }
  to.stopped = from.stopped; to.ended = from.ended; k = 0
}

inline release() {
  if
  :: mem.stopped -> mem.stage[i] = UNSENT
  :: else -> mem.stage[i] = RELEASED; mem.attempts[i]++
  fi
}

active [N] proctype member() {
  byte i = _pid;
end:
  do
  :: atomic { mem.stage[i] == NONE && !mem.ended && MAY_BEGIN(i) -> release() }
  :: atomic { left[i] < disk.attempts[i] -> /* Its intent is committed, so it leaves. */
       assert(i < WIDTH || (effects[0] && effects[1]));
       left[i]++;
       if
       :: effects[i]++; report[i] = APPLIED
       :: report[i] = FAILED
       :: effects[i]++; report[i] = IN_DOUBT
       :: report[i] = IN_DOUBT
       fi;
       assert(effects[i] <= 1) }
  :: atomic { mem.stage[i] == RELEASED && left[i] == mem.attempts[i] -> mem.stage[i] = report[i] }
  :: atomic { disk.stage[i] == IN_DOUBT && !effects[i] -> denied[i] = denied[i] | BIT(disk.attempts[i]) }
  :: atomic { mem.stage[i] == IN_DOUBT && effects[i] -> mem.stage[i] = APPLIED }
  :: atomic { mem.stage[i] == IN_DOUBT && mem.attempts[i] < TRIES && (DENIED(i) & BIT(mem.attempts[i])) ->
       release() }
  od
}

active proctype leader() {
  byte k;
end:
  do
  :: atomic { !mem.ended -> mem.stopped = 1 }
  :: atomic { OVER -> mem.ended = 1 }
  :: atomic { /* A batch commits. */
       for (k : 0 .. N - 1) {
         assert(!disk.stopped || mem.attempts[k] == disk.attempts[k]);
         assert(!mem.ended || (effects[k] == (mem.stage[k] == APPLIED) && left[k] == mem.attempts[k]))
       }
       copy(disk, mem) }
  :: atomic { copy(mem, disk) } /* a new leader */
  :: atomic { disk.ended && !resumed -> /* A resume is a new workflow, which no old word names. */
       resumed = 1;
       for (k : 0 .. N - 1) {
         mem.stage[k] = (INHERITED(k) -> APPLIED : NONE);
         mem.attempts[k] = 0; left[k] = 0; denied[k] = 0; report[k] = NONE
       }
       mem.stopped = 0; mem.ended = 0;
       copy(disk, mem) }
  od
}
