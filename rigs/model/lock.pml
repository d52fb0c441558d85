/*
 * A runbook's lock (LockLine, LockBids): three workflows, each in a shard of its own, of which the
 * last skips. A message leaves only once its facts are committed, so each move here is a committed one.
 *
 * Every message stays deliverable for ever, which covers repeats, any order, and deposed leaders. A new
 * leader of the line forgets who awaits an answer. Only Leaves can be lost, with its leader.
 */
#define N 3
#define NOBODY N
#define SKIPS(w) (w == N - 1)
#define QUESTIONS 2
#define BIT(n) (1 << (n))

mtype = { UNBORN, ASKING, WAITING, HOLDING, ENDED };
mtype state[N] = UNBORN;

byte holder = NOBODY, line[N], length;    /* the line's log */
byte covered, later, question, questions; /* its leader's memory */

/* Sets of the messages that have been sent. */
byte wants, leaves, awarded, inLine, stays, busyWith;
byte askedOf[QUESTIONS + 1] = NOBODY;

/* What clients had seen when each was submitted. */
byte endedBefore, placedBefore[N];

inline remove(who) {
  j = 0;
  for (k : 0 .. N - 1) { if :: k < length && line[k] != who -> line[j] = line[k]; j++ :: else fi }
  length = j;
  for (k : j .. N - 1) { line[k] = 0 }
  j = 0; k = 0
}

inline award(who) { holder = who; later = later & ~BIT(holder); awarded = awarded | BIT(holder); remove(holder) }

active [N] proctype workflow() {
  byte w = _pid, k;
end:
  do
  :: d_step { state[w] == UNBORN ->
       for (k : 0 .. N - 1) {
         if
         :: state[k] == ENDED && SKIPS(w) -> endedBefore = endedBefore | BIT(k)
#ifdef BUG_ANSWER_BEFORE_THE_PLACE
         :: state[k] == ASKING || state[k] == WAITING -> placedBefore[w] = placedBefore[w] | BIT(k)
#else
         :: state[k] == WAITING -> placedBefore[w] = placedBefore[w] | BIT(k)
#endif
         :: else
         fi
       }
       k = 0; state[w] = ASKING; wants = wants | BIT(w) }
  :: d_step { state[w] == ASKING && (inLine & BIT(w)) -> state[w] = WAITING }
  :: d_step { (state[w] == ASKING || state[w] == WAITING) && (awarded & BIT(w)) ->
       for (k : 0 .. N - 1) { assert(state[k] != HOLDING && (state[k] == ENDED || !(placedBefore[w] & BIT(k)))) }
       k = 0; placedBefore[w] = 0; state[w] = HOLDING }
  :: d_step { state[w] == ASKING && SKIPS(w) && busyWith -> assert(!(busyWith & endedBefore)); state[w] = ENDED }
  :: d_step { state[w] != UNBORN -> state[w] = ENDED; placedBefore[w] = 0 }
#ifdef BUG_LEAVE_BEFORE_THE_END_COMMITS
  :: d_step { state[w] != UNBORN -> leaves = leaves | BIT(w) }
#else
  :: d_step { state[w] == ENDED -> leaves = leaves | BIT(w) }
#endif
  :: d_step { askedOf[1] == w && state[w] != ENDED -> stays = stays | BIT(1) }
  :: d_step { askedOf[2] == w && state[w] != ENDED -> stays = stays | BIT(2) }
  od
}

active [N] proctype keeper() { /* The line's leader, as it hears of one workflow. */
  byte w = _pid - N, j, k;
end:
  do
  :: d_step { wants & BIT(w) ->
       for (k : 0 .. N - 1) { j = j || (k < length && line[k] == w) }
       if
       :: holder == NOBODY -> award(w)
       :: holder == w
       :: else -> later = later | BIT(w); if :: !SKIPS(w) && !j -> line[length] = w; length++ :: else fi
       fi;
       j = 0; k = 0 }
#ifdef BUG_FREE_BY_A_TIME_OUT
  :: d_step { holder == w ->
#else
  :: d_step { leaves & BIT(w) ->
#endif
       covered = covered & ~BIT(w); later = later & ~BIT(w); remove(w);
       if
       :: holder == w ->
          holder = NOBODY; question = 0; later = later | covered; covered = 0;
          if
          :: length -> award(line[0])
          :: !length && later -> award(N - 1)
          :: else
          fi
       :: else
       fi }
  :: d_step { holder == w && !question && later && questions < QUESTIONS ->
       questions++; question = questions; askedOf[question] = w; covered = later; later = 0 }
#ifdef BUG_SKIP_WITHOUT_ASKING
  :: d_step { holder == w && question ->
#elif defined(BUG_TAKE_AN_EARLIER_ANSWER)
  :: d_step { holder == w && question && stays ->
#else
  :: d_step { holder == w && question && (stays & BIT(question)) ->
#endif
#ifdef BUG_ANSWER_COVERS_LATECOMERS
       covered = covered | later;
#endif
       inLine = inLine | (covered & ~BIT(N - 1));
       busyWith = busyWith | ((covered & BIT(N - 1)) -> BIT(w) : 0);
       covered = 0; question = 0 }
  :: d_step { holder == w -> /* a new leader */
#ifdef BUG_LINE_IS_NOT_LOGGED
       length = 0;
#endif
       covered = 0; later = 0; question = 0 }
  od
}
