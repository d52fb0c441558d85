/*
 * Five replicas lose the region of 0 and 1, and replace those with 5 and 6, in the steps of
 * recovery.MemberChange. The two may only be cut off. They keep their disks, agree with each other on
 * the old members, and can answer, vote and stand at any time, with no metadata to say that they have left.
 * Meanwhile one other replica reboots with the disk from before the loss, and takes a
 * bound by recovery.RecoveryPoll.
 *
 * Every entry names members, and each step is a joint entry and a plain one. All leaders log the same
 * steps, so a log is its last entry: a term and a step. A new leader logs its members again, and goes
 * straight on from a joint entry, as in members.pml. An election, a commit and a poll each hear a set of
 * replicas at one moment. members.pml and recovery.pml check what can fall in between.
 *
 * No committed step may be lost. And once one spare has joined, a reboot must not need the lost region.
 */
#ifdef BUG_DROP_BOTH_AT_ONCE
#define TERMS 3
#define REBOOTS 0
#define STEPS 2
#endif

#define N 7
#ifndef TERMS
#define TERMS 2
#endif
#ifndef REBOOTS
#define REBOOTS 1
#endif
#define BIT(n) (1 << (n))
#define SIZE(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1) + ((s) >> 5 & 1) + ((s) >> 6 & 1))
#define MAJORITY(s, of) (2 * SIZE((s) & (of)) > SIZE(of))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define LOST 3
#ifndef STEPS
#define STEPS 8
#endif

/* After none, and after each change: 0 leaves, 5 joins, 1 leaves, 6 joins. */
#ifdef BUG_DROP_BOTH_AT_ONCE
#define FEWEST_VOTES 2
byte members[5] = { 31, 28, 60, 60, 124 };
#else
#define FEWEST_VOTES 3
byte members[5] = { 31, 30, 62, 60, 124 };
#endif
#ifdef BUG_POLL_A_MAJORITY
#define FEWEST_ANSWERS 3
#else
#define FEWEST_ANSWERS 4
#endif
#ifdef BUG_NO_SPARE_IS_NEEDED
#define HAS_A_SPARE true
#else
#define HAS_A_SPARE (committed >= 4)
#endif

#define ENTRY(term, step) ((term) * 16 + (step))
#define OLD_DISK ENTRY(1, 0)
#define STEP(e) ((e) & 15)
#define AFTER(e) members[(STEP(e) + 1) / 2]
#define BEFORE(e) members[STEP(e) / 2]
#define QUORUM(s, e) (MAJORITY(s, AFTER(e)) && MAJORITY(s, BEFORE(e)))
#define ALL_OF(e) (AFTER(e) | BEFORE(e))

byte last[N] = OLD_DISK, term[N] = 1, owed[N];
byte leaders = BIT(2), reboots, committed, committedIn, ledTerms = BIT(1);
byte set, other, best, highest, whole; /* within one step only */
bit led, proven;

#define WOULD_VOTE(r, c) (term[r] <= term[c] && last[c] >= MAX(last[r], owed[r]))
#define WHOLE(r) (owed[r] == 0)
#define MAY_REBOOT(r) (reboots < REBOOTS && (r == 2 || r == 3 || r == 5))

inline tidy() { set = 0; other = 0; best = 0; highest = 0; whole = 0; led = false; proven = false }

#define gather(condition) set = 0; for (other : 0 .. N - 1) { set = set | ((condition) -> BIT(other) : 0) }

/* Any of the others may be out of reach, but too few decide nothing. */
inline may_miss(n, me, fewest) {
  if
  :: n != me && (set & BIT(n)) && SIZE(set | BIT(me)) > fewest -> set = set & ~BIT(n)
  :: true
  fi
}
inline thin_out(me, fewest) {
  may_miss(0, me, fewest); may_miss(1, me, fewest); may_miss(2, me, fewest); may_miss(3, me, fewest);
  may_miss(4, me, fewest); may_miss(5, me, fewest); may_miss(6, me, fewest)
}

inline poll(me, askees) {
  best = OLD_DISK; highest = 1; whole = 0; led = false;
  for (other : 0 .. N - 1) {
    if
    :: askees & BIT(other) ->
       best = MAX(best, last[other]); highest = MAX(highest, term[other]);
       whole = whole | (WHOLE(other) -> BIT(other) : 0)
    :: else
    fi
  }
  for (other : 0 .. N - 1) { led = led || ((whole & leaders & BIT(other)) && term[other] == highest) }
#ifdef BUG_POLL_BY_THE_OWN_DISK
#define ROSTER OLD_DISK
#else
#define ROSTER best
#endif
#ifdef BUG_POLL_A_MAJORITY
  proven = QUORUM(askees | BIT(me), ROSTER)
#else
  proven = (ALL_OF(ROSTER) & ~(askees | BIT(me))) == 0 ||
           (led && !MAJORITY(~whole, AFTER(ROSTER)) && !MAJORITY(~whole, BEFORE(ROSTER)))
#endif
}

/* Replicas 3 and 4 are alike, and so are 0 and 1 as candidates. */
proctype replica(byte me) {
  byte some;
end:
  do
  :: atomic { me != 1 && me != 4 && !(leaders & BIT(me)) && WHOLE(me) && (AFTER(last[me]) & BIT(me)) && term[me] < TERMS ->
       d_step { gather((ALL_OF(last[me]) & BIT(other)) && WOULD_VOTE(other, me)) }
       thin_out(me, FEWEST_VOTES); d_step {
       if
       :: QUORUM(set, last[me]) ->
          highest = term[me] + 1;
          assert(!(ledTerms & BIT(highest)));
          assert(highest < committedIn || STEP(last[me]) >= committed);
          for (other : 0 .. N - 1) { term[other] = (set & BIT(other) -> highest : term[other]) }
          leaders = leaders & ~set | BIT(me); ledTerms = ledTerms | BIT(highest);
          last[me] = ENTRY(highest, STEP(last[me]) + STEP(last[me]) % 2)
       :: else
       fi;
       tidy() } }

  /* A leader commits its last entry, and logs the next. */
  :: d_step { leaders & BIT(me) ->
       gather(last[other] == last[me] && term[other] == term[me]);
       if
       :: QUORUM(set, last[me]) ->
          /* A deposed leader's commit must be in the log of each later one. */
          for (other : 0 .. N - 1) {
            assert(!(leaders & BIT(other)) || term[other] <= term[me] || STEP(last[other]) >= STEP(last[me]))
          }
          if
          :: STEP(last[me]) > committed -> committed = STEP(last[me]); committedIn = term[me]
          :: else
          fi;
          last[me] = last[me] + (STEP(last[me]) < STEPS -> 1 : 0)
       :: else
       fi;
       tidy() }

  /* Until its poll it is only silent. More answers, or a newer disk, would give a bound no lower. */
  :: atomic { MAY_REBOOT(me) ->
       if :: set = members[0] :: set = members[2] :: set = members[4] fi;
       thin_out(me, FEWEST_ANSWERS); d_step {
       poll(me, set & ~BIT(me));
       if
       :: proven ->
          reboots++; leaders = leaders & ~BIT(me);
          last[me] = OLD_DISK; term[me] = highest; owed[me] = (best > OLD_DISK -> best : 0)
       :: else
       fi;
       tidy() } }

  /* If all who are left follow this leader, and it has no open step, any of them could recover. */
  :: d_step { (leaders & BIT(me) & ~LOST) && HAS_A_SPARE && STEP(last[me]) % 4 == 0 ->
       gather(last[other] == last[me] && term[other] == term[me] && WHOLE(other));
       set = set & ~LOST;
       for (some : 2 .. N - 1) {
         if
         :: some != me && set == (AFTER(last[me]) & ~LOST) -> poll(some, set & ~BIT(some)); assert(proven)
         :: else
         fi
       }
       some = 0; tidy() }
  od
}

proctype link(byte from, to) {
end:
  do
  :: d_step { (leaders & BIT(from)) && (ALL_OF(last[from]) & BIT(to)) && term[from] >= term[to] ->
       leaders = leaders & ~BIT(to); term[to] = term[from]; last[to] = last[from];
       owed[to] = (last[to] >= owed[to] -> 0 : owed[to]) }
  od
}

init {
  byte from, to;
  atomic {
    for (from : 0 .. N - 1) {
      run replica(from);
      for (to : 0 .. N - 1) {
        if
        :: from != to && from != 1 && from != 4 -> run link(from, to)
        :: else
        fi
      }
    }
  }
}
