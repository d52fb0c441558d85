/*
 * The commit rule for shared reads (Requirement, Precedents, Causes). A workflow writes and then
 * reads. The write may be its own, or another's whose reply it commits. Neighbours on either of two
 * coordinators order the same read at any time, and the workflow may take any call's reply that
 * meets its requirement. Mail is late, doubled or lost, the workflow moves between the coordinators,
 * and they restart. What it commits must have seen the write.
 */
/* Each call is judged alone, so one stands for all. */
#define CALLS 1
#define MAX_NUMBER 3
#define MAX_RESTARTS 1

bit written, committed; /* the world, and whether the write's step is in the log */

/* Each coordinator's own milestone, and what it has heard of the other's. */
byte life[2], number[2], heardLife[2], heardNumber[2];
byte mailLife[2], mailNumber[2]; /* some milestone that each has sent */
byte restarts;

bit home;     /* the coordinator that leads the workflow's shard */
byte after;   /* its leader's milestone for the barrier; 0 until one is taken */
bit inherited;

typedef Call {
  bit ordered, answered, sawWrite;
  byte life[2], number[2]
}
Call calls[CALLS];

#ifdef BUG_ANY_LIFE
#define SAME_LIFE(c) true
#else
#define SAME_LIFE(c) (calls[c].life[home] == life[home])
#endif

#ifdef BUG_NO_MILESTONE_AFTER_FAILOVER
#define READY (after > 0 || inherited)
#else
#define READY (after > 0)
#endif

#ifdef BUG_MILESTONE_BEFORE_THE_WRITE
#define MAY_MARK true
#else
#define MAY_MARK committed
#endif

inline call(c, n) {
  if
  :: !calls[c].ordered ->
       calls[c].ordered = 1;
       calls[c].life[n] = life[n];
       calls[c].number[n] = number[n];
       calls[c].life[1 - n] = heardLife[n];
       calls[c].number[1 - n] = heardNumber[n]
  :: calls[c].ordered && !calls[c].answered -> calls[c].answered = 1; calls[c].sawWrite = written
  :: calls[c].answered && committed && READY && SAME_LIFE(c) && calls[c].number[home] >= after ->
       assert(calls[c].sawWrite)
  fi
}

inline node(n) {
  if
  :: number[n] < MAX_NUMBER -> number[n]++ /* another workflow's milestone */
  :: mailLife[n] = life[n]; mailNumber[n] = number[n]
  :: heardLife[n] = mailLife[1 - n]; heardNumber[n] = mailNumber[1 - n]
  :: home = n; after = 0; inherited = committed /* a new leader */
  :: restarts < MAX_RESTARTS ->
       restarts++; life[n]++; number[n] = 0; heardNumber[n] = 0;
       after = (home == n -> 0 : after)
  fi
}

active proctype cluster() {
end:
  do
  :: atomic { call(0, 0) }
  :: atomic { call(0, 1) }
  :: atomic { node(0) }
  :: atomic { node(1) }
  :: written = 1
  :: atomic { written -> committed = 1 }
  :: atomic { MAY_MARK && after == 0 && number[home] < MAX_NUMBER -> number[home]++; after = number[home] }
  od
}
