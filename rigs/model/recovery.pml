/*
 * Raft replicas with recovery.Trust, recovery.Poll and, with FAREWELL, recovery.Farewell. A replica
 * may restart at any time. At most half at a time may come back without their last entries, terms or
 * vote, or without all of them.
 *
 * A leader sends its whole log. A vote or an acknowledgement is given in one step and counted in a
 * later one, so its sender can restart in between. A farewell may arrive at any later time. Changes
 * of members are not modelled, but N may be 2 or 4, as when a dead member has been dropped.
 *
 * With SET_ASIDE, any number may lose their logs instead, but each notes where its own ended, as
 * recovery.Past does. A poll may then skip a term too, as it does when a majority is empty. A running
 * follower that lacks a committed entry may also delete its log, to make room for a snapshot.
 *
 * With WIPE, any number of three may lose everything after a commit. One that is empty takes no bound
 * while a majority is, until an operator consents. That begins a new Era, which is the term ERA here.
 * Only a leader of that era may lack a committed entry, so its term tells it of the loss.
 *
 * With MARK, one replica raises a mark that no restart or loss touches, and may take that for its
 * bound. This checks when the mark must rise. Whether it can be believed is mark.pml's question.
 *
 * Up to three replicas, nothing is bounded but terms and entries, and a later poll may lower a bound.
 * With more, two replicas stand for election, and there are RESTARTS restarts in all; with FAREWELL,
 * they are all the leaver's.
 * In the smallest searches, a poll asks one replica a step. Otherwise it hears them all at one
 * moment, which is what Poll.steadySince is for.
 */
#if defined(BUG_COUNT_A_FORGOTTEN_VOTE) || defined(BUG_POLL_WITHOUT_THE_LEADER) || defined(BUG_SUSPECT_AS_WITNESS) || defined(BUG_FAREWELL_TO_TOO_FEW)
#define N 5
#endif
#if defined(BUG_FAREWELL_SERVES_TWICE) || defined(BUG_FAREWELL_ARRIVES_LATE) || defined(BUG_FAREWELL_FROM_ONE_KEEPER) || defined(BUG_FAREWELL_TRUSTS_THE_DISK) || defined(BUG_FAREWELL_OF_A_SUSPECT) || defined(BUG_FAREWELL_TO_TOO_FEW)
#define FAREWELL
#endif

#if defined(BUG_SET_ASIDE_AND_FORGET) || defined(BUG_NOTE_GOES_TOO_SOON) || defined(BUG_MAKE_ROOM_AT_ANY_TIME)
#define SET_ASIDE
#endif

#if defined(BUG_VOTE_BEFORE_THE_MARK) || defined(BUG_ACKNOWLEDGE_BEFORE_THE_MARK) || defined(BUG_COMMIT_BEFORE_THE_MARK) || defined(BUG_STAND_BEFORE_THE_MARK) || defined(BUG_MARK_TRUSTS_THE_DISK)
#define MARK
#endif

#if defined(BUG_RESUME_UNASKED) || defined(BUG_OWE_LESS_UNASKED) || defined(BUG_CONSENT_KEEPS_THE_ERA)
#define WIPE
#endif

#ifndef N
#define N 3
#endif
#if N <= 3 && !defined(FAREWELL) && !defined(MARK) && !defined(WIPE)
#define POLL_IN_STEPS
#endif
#define TERMS 2
#define ERA (TERMS + 1)
#ifndef ENTRIES
#define ENTRIES 1 /* or 2, for a longer search */
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define BIT(n) (1 << (n))
#define ALL (BIT(N) - 1)
#define SIZE(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAJORITY(s) (2 * SIZE(s) > N)
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A log is its entries' terms, as digits in base 4 from the lowest up; 0 is no entry. */
#define LENGTH(l) ((l) == 0 -> 0 : ((l) < 4 -> 1 : 2))
#define LAST(l) ((l) < 4 -> (l) * 4 + LENGTH(l) : ((l) / 4) * 4 + 2)
#define STARTS(l, prefix) ((prefix) == 0 || (l) == (prefix) || (l) % 4 == (prefix))

typedef Disk { byte term, log; bit voted }
Disk disk[N];

mtype:trust = { SUSPECT, BOUND, WHOLE };
mtype:trust trust[N] = WHOLE;
byte floor[N], owed[N], asked[N];
mtype:role = { FOLLOWER, CANDIDATE, ELECTED, LEADER };
mtype:role role[N] = FOLLOWER;
byte backers[N]; /* who has voted for this candidate, or acknowledged this leader's whole log */
byte unconfirmed[N]; /* the voters that host.Campaign has yet to ask again */

/* The farewell of LEAVER. Each of its keepers is in one of the three sets, or has no copy. */
#define LEAVER (N - 1)
byte farewellTerm, farewellLast, keepers, onTheWay, kept, claimed;

byte short_of_data;
byte committed, committedIn, ledTerms;
byte told, other, heard; /* within one step only */
bit led;

#if N > 3
byte restarts;
#ifdef FAREWELL
#define MAY_RESTART (restarts < RESTARTS && me == LEAVER)
#else
#define MAY_RESTART (restarts < RESTARTS && me != 2) /* It is like replica 3. */
#endif
#define COUNT_RESTART restarts++
#define MAY_STAND(r) ((r) < 2)
#else
#define MAY_RESTART true
#define COUNT_RESTART skip
#define MAY_STAND(r) true
#endif
#ifdef WIPE
byte wiped; /* those that have held no entry since */
bit consented;
#define EMPTY(r) (trust[r] != WHOLE && disk[r].log == 0 -> BIT(r) : 0)
#define EMPTIES (EMPTY(0) | EMPTY(1) | EMPTY(2))
#define AWAITS_CONSENT(r) ((wiped & BIT(r)) && MAJORITY(EMPTIES))
#define LAST_TERM (TERMS + consented)
#else
#define AWAITS_CONSENT(r) false
#define LAST_TERM TERMS
#endif
#ifdef BUG_RESUME_UNASKED
#define MAY_BIND(r) true
#else
#define MAY_BIND(r) !AWAITS_CONSENT(r)
#endif
#ifdef BUG_OWE_LESS_UNASKED
#define MAY_OWE_LESS(r) true
#else
#define MAY_OWE_LESS(r) !AWAITS_CONSENT(r)
#endif
#ifdef SET_ASIDE
byte held[N];
#endif
#if defined(SET_ASIDE) || defined(WIPE)
#define MAY_LOSE(r) false
#else
#define MAY_LOSE(r) (SIZE(short_of_data | BIT(r)) <= N / 2)
#endif
#if defined(SET_ASIDE) && !defined(BUG_SET_ASIDE_AND_FORGET)
#define MAY_OWE(r, last) ((last) >= held[r])
#else
#define MAY_OWE(r, last) true
#endif
#ifdef BUG_MAKE_ROOM_AT_ANY_TIME
#define LACKS(r) true
#else
#define LACKS(r) (!STARTS(disk[r].log, committed))
#endif
#ifdef BUG_POLL_AGAIN_A_MAJORITY
#define MOST MAX(LAST(disk[me].log), LAST(disk[(me + 1) % N].log))
#else
#define MOST MAX(LAST(disk[0].log), MAX(LAST(disk[1].log), LAST(disk[N - 1].log)))
#endif

#ifdef BUG_FORGET_TERMS
#define FLOOR(r) 0
#else
#define FLOOR(r) floor[r]
#endif
#ifdef BUG_VOTE_FOR_LESS
#define OWED(r) 0
#else
#define OWED(r) owed[r]
#endif
#ifdef BUG_SUSPECT_ACKNOWLEDGES
#define FOLLOWS(r, t) (trust[r] == SUSPECT || (t) >= FLOOR(r))
#else
#define FOLLOWS(r, t) (trust[r] != SUSPECT && (t) >= FLOOR(r))
#endif
#define VOTES(r, t, l) (trust[r] != SUSPECT && (t) > FLOOR(r) && LAST(l) >= OWED(r))
#ifdef BUG_POLL_A_MAJORITY
#define ENOUGH(r) (asked[r] != 0)
#else
#define ENOUGH(r) ((asked[r] | BIT(r)) == ALL)
#endif
#ifdef BUG_WHOLE_BEFORE_TERM
#define TERM_KEPT(r) true
#define KEPT_FLOOR(r) floor[r]
#else
#define TERM_KEPT(r) (disk[r].term >= floor[r])
#define KEPT_FLOOR(r) 0
#endif
#ifdef BUG_SUSPECT_AS_WITNESS
#define WITNESS(r) true
#else
#define WITNESS(r) (trust[r] == WHOLE)
#endif
#ifdef BUG_POLL_WITHOUT_THE_LEADER
#define LED true
#else
#define LED led
#endif

#ifdef BUG_FAREWELL_OF_A_SUSPECT
#define MAY_LEAVE true
#else
#define MAY_LEAVE (trust[LEAVER] == WHOLE)
#endif
#ifdef BUG_FAREWELL_TO_TOO_FEW
#define KEEPERS_SUFFICE(s) ((s) != 0)
#else
#define KEEPERS_SUFFICE(s) MAJORITY((s) | BIT(LEAVER))
#endif
#ifdef BUG_FAREWELL_FROM_ONE_KEEPER
#define FAREWELL_SERVES (claimed != 0)
#else
#define FAREWELL_SERVES (claimed != 0 && claimed == keepers)
#endif

#ifdef MARK
#define MARKED 0
byte markTerm, markLast;
inline raise(r) {
  markTerm = (r == MARKED -> MAX(markTerm, disk[r].term) : markTerm);
  markLast = (r == MARKED -> MAX(markLast, LAST(disk[r].log)) : markLast)
}
#else
#define raise(r) skip
#endif

inline stand_down(r) { role[r] = FOLLOWER; backers[r] = 0; unconfirmed[r] = 0 }

inline see_told(r) {
  if
  :: told > disk[r].term -> disk[r].term = told; disk[r].voted = false; stand_down(r)
  :: else
  fi;
  told = 0
}

inline holding(r) {
  if
  :: trust[r] == BOUND && LAST(disk[r].log) >= owed[r] && TERM_KEPT(r) ->
     /* From here on, the floor only rules out a vote in that term: fewer states say the same. */
     disk[r].voted = disk[r].voted || disk[r].term == FLOOR(r); floor[r] = KEPT_FLOOR(r);
     trust[r] = WHOLE; owed[r] = 0; short_of_data = short_of_data & ~BIT(r);
#ifdef SET_ASIDE
     held[r] = 0
#endif
  :: else
  fi
}

/* What no copy is left of need not be remembered. */
inline tidy() {
  if
  :: (onTheWay | kept | claimed) == 0 -> farewellTerm = 0; farewellLast = 0; keepers = 0
  :: else
  fi
}

inline bind(r) {
#ifdef BUG_NOTE_GOES_TOO_SOON
  held[r] = 0;
#endif
  trust[r] = BOUND; asked[r] = 0; claimed = (r == LEAVER -> 0 : claimed); tidy(); holding(r)
}

/* Any question from the leaver takes the keeper's copy, and voids one that is still on its way. */
inline ask(from, to) {
  asked[from] = asked[from] | BIT(to);
  floor[from] = MAX(floor[from], MAX(disk[to].term, (trust[to] == SUSPECT -> 0 : floor[to])));
  owed[from] = MAX(owed[from], LAST(disk[to].log));
  if
  :: from == LEAVER ->
     claimed = claimed | (kept & BIT(to));
#ifndef BUG_FAREWELL_SERVES_TWICE
     kept = kept & ~BIT(to);
#endif
#ifndef BUG_FAREWELL_ARRIVES_LATE
     onTheWay = onTheWay & ~BIT(to);
#endif
     tidy()
  :: else
  fi
}

inline forget_answers(r) { asked[r] = 0; floor[r] = disk[r].term; owed[r] = LAST(disk[r].log) }

inline restart(r) {
  COUNT_RESTART; stand_down(r);
  claimed = (r == LEAVER -> 0 : claimed); kept = kept & ~BIT(r); onTheWay = onTheWay & ~BIT(r); tidy();
#ifndef BUG_COUNT_A_FORGOTTEN_VOTE
  for (other : 0 .. N - 1) {
    if
    :: unconfirmed[other] & BIT(r) -> stand_down(other)
    :: else
    fi
  }
  other = 0;
#endif
#ifdef BUG_TRUST_THE_DISK
  trust[r] = WHOLE
#else
  disk[r].voted = false; trust[r] = SUSPECT; forget_answers(r)
#endif
}

/* The disk changes while the replica is down, which is to say before it has asked anyone. */
inline lose(r) { short_of_data = short_of_data | BIT(r); disk[r].voted = false }
#define UNSTARTED(r) (trust[r] == SUSPECT && asked[r] == 0 && (r != LEAVER || claimed == 0))

/* A poll with two members missing proves nothing, but it may take one keeper's copy. */
#define BUT(n) (ALL & ~BIT(me) & ~BIT(n))
inline choose_askees(r) {
  if
  :: set = BUT(0) :: set = BUT(1) :: set = BUT(2) :: set = BUT(3) :: set = BUT(4)
  :: r == LEAVER && keepers & 1 -> set = 1
  :: r == LEAVER && keepers & 2 -> set = 2
  :: r == LEAVER && keepers & 4 -> set = 4
  :: r == LEAVER && keepers & 8 -> set = 8
  fi
}

/* Replicas 0 and 1 are alike, and so are 2 and 3. */
inline choose_keepers() {
  if
  :: set = 1 :: set = 3
  :: N > 3 -> set = 4 :: N > 3 -> set = 5 :: N > 3 -> set = 12
  fi
}

proctype replica(byte me) {
  byte set;
end:
  do
  :: d_step { MAY_STAND(me) && role[me] != LEADER && disk[me].term < LAST_TERM &&
              VOTES(me, disk[me].term + 1, disk[me].log) ->
       stand_down(me); disk[me].term++; disk[me].voted = true; role[me] = CANDIDATE;
#ifndef BUG_STAND_BEFORE_THE_MARK
       raise(me);
#endif
       holding(me) }
  :: d_step { role[me] == FOLLOWER && trust[me] != SUSPECT && disk[me].term < floor[me] ->
       told = floor[me]; see_told(me); holding(me) }
  :: d_step { role[me] == ELECTED && unconfirmed[me] == 0 ->
       assert(!(ledTerms & BIT(disk[me].term)));
       assert(disk[me].term == ERA || disk[me].term < committedIn || STARTS(disk[me].log, committed));
       ledTerms = ledTerms | BIT(disk[me].term); role[me] = LEADER }
  :: d_step { role[me] == LEADER && LENGTH(disk[me].log) < ENTRIES ->
       disk[me].log = disk[me].log + disk[me].term * (disk[me].log == 0 -> 1 : 4); backers[me] = 0 }
  :: d_step { role[me] == LEADER && backers[me] == ALL && LAST(disk[me].log) / 4 == disk[me].term ->
       assert(disk[me].term == ERA || STARTS(disk[me].log, committed) || STARTS(committed, disk[me].log));
#ifndef BUG_COMMIT_BEFORE_THE_MARK
       raise(me); /* A leader sends entries that its own disk lacks, so it could not do this sooner. */
#endif
       if
       :: disk[me].term != ERA && LENGTH(disk[me].log) > LENGTH(committed) ->
          committed = disk[me].log; committedIn = disk[me].term
       :: else
       fi }

  :: d_step { MAY_RESTART -> restart(me) }
#ifdef BUG_TRUST_THE_DISK
  :: d_step { MAY_LOSE(me) -> lose(me); disk[me].log = 0; restart(me) }
#endif
  :: d_step { UNSTARTED(me) && MAY_LOSE(me) && disk[me].log != 0 ->
       lose(me); disk[me].log = (disk[me].log < 4 -> 0 : disk[me].log % 4); forget_answers(me) }
  :: d_step { UNSTARTED(me) && MAY_LOSE(me) && disk[me].term > LAST(disk[me].log) / 4 ->
       lose(me); disk[me].term--; forget_answers(me) }

#ifdef SET_ASIDE
  :: d_step { UNSTARTED(me) && disk[me].log != 0 ->
       held[me] = MAX(held[me], LAST(disk[me].log)); disk[me].log = 0; forget_answers(me) }
  :: d_step { trust[me] == SUSPECT && ENOUGH(me) && floor[me] < TERMS -> floor[me]++ }
  :: d_step { trust[me] != SUSPECT && role[me] == FOLLOWER && disk[me].log != 0 && LACKS(me) ->
       owed[me] = MAX(owed[me], LAST(disk[me].log)); trust[me] = BOUND; disk[me].log = 0 }
#endif

#ifdef WIPE
  :: d_step { UNSTARTED(me) && committed != 0 && !consented ->
       wiped = wiped | BIT(me); lose(me); disk[me].log = 0; disk[me].term = 0; forget_answers(me) }
  /* Each replica takes the order by itself, or never gets it. */
  :: d_step { AWAITS_CONSENT(me) && (trust[me] == SUSPECT || MOST < owed[me]) && MOST != 0 ->
       consented = true; owed[me] = MOST;
       for (other : 0 .. N - 1) { floor[me] = MAX(floor[me], MAX(disk[other].term, floor[other])) }
       other = 0;
#ifndef BUG_CONSENT_KEEPS_THE_ERA
       floor[me] = MAX(floor[me], TERMS);
#endif
       bind(me) }
#endif

#if N <= 3
  /* What it owed may never have committed, and be gone. Then nobody could get its vote. */
  :: d_step { trust[me] == BOUND && MOST < owed[me] && MAY_OWE(me, MOST) && MAY_OWE_LESS(me) ->
       owed[me] = MOST;
       for (other : 0 .. N - 1) {
         floor[me] = MAX(floor[me], MAX(disk[other].term, (trust[other] == SUSPECT -> 0 : floor[other])))
       }
       other = 0; holding(me) }
#endif

#ifdef POLL_IN_STEPS
  :: d_step { trust[me] == SUSPECT && ENOUGH(me) && MAY_OWE(me, owed[me]) -> bind(me) }
#else
  :: atomic { trust[me] == SUSPECT -> choose_askees(me); d_step {
       for (other : 0 .. N - 1) {
         if
         :: set & BIT(other) -> ask(me, other); heard = heard | (WITNESS(other) -> BIT(other) : 0)
         :: else
         fi
       }
       for (other : 0 .. N - 1) {
         led = led || ((heard & BIT(other)) && role[other] == LEADER && disk[other].term == floor[me])
       }
       if
       :: (ENOUGH(me) || (!MAJORITY(ALL & ~heard) && LED)) && MAY_BIND(me) -> bind(me)
       :: else -> forget_answers(me)
       fi;
       set = 0; other = 0; heard = 0; led = false } }
#endif

#ifdef MARK
  :: d_step { me == MARKED && trust[me] == SUSPECT ->
       forget_answers(me);
#ifndef BUG_MARK_TRUSTS_THE_DISK
       floor[me] = MAX(floor[me], markTerm); owed[me] = markLast;
#endif
       bind(me) }
#endif

#ifdef FAREWELL
  :: atomic { me == LEAVER && MAY_LEAVE && MAY_RESTART && role[me] == FOLLOWER && keepers == 0 ->
       choose_keepers(); d_step {
       if
       :: KEEPERS_SUFFICE(set) ->
          restart(me);
          farewellTerm = disk[me].term; farewellLast = LAST(disk[me].log); keepers = set; onTheWay = set
       :: else
       fi;
       set = 0 } }
  :: d_step { onTheWay & BIT(me) -> onTheWay = onTheWay & ~BIT(me); kept = kept | BIT(me) }
  :: d_step { me == LEAVER && trust[me] == SUSPECT && FAREWELL_SERVES ->
       forget_answers(me); floor[me] = MAX(floor[me], farewellTerm);
#ifndef BUG_FAREWELL_TRUSTS_THE_DISK
       owed[me] = farewellLast;
#endif
       bind(me) }
#endif
  od
}

/* What one replica asks of another. Once a majority backs it, who they were no longer matters. */
proctype link(byte from, to) {
end:
  do
  :: d_step { role[from] == CANDIDATE && VOTES(to, disk[from].term, disk[from].log) &&
              LAST(disk[from].log) >= LAST(disk[to].log) &&
              (disk[from].term > disk[to].term ||
                  (disk[from].term == disk[to].term && disk[to].voted == false)) ->
       told = disk[from].term; see_told(to); disk[to].voted = true; backers[from] = backers[from] | BIT(to);
#ifndef BUG_VOTE_BEFORE_THE_MARK
       raise(to);
#endif
       unconfirmed[from] = (N > 3 -> backers[from] : 0);
       if
       :: MAJORITY(backers[from] | BIT(from)) -> role[from] = ELECTED; backers[from] = 0
       :: else
       fi;
       holding(to) }
  :: d_step { role[from] == ELECTED && (unconfirmed[from] & BIT(to)) ->
       unconfirmed[from] = unconfirmed[from] & ~BIT(to) }
  :: d_step { role[from] == LEADER && disk[from].log != 0 &&
              disk[from].term >= disk[to].term && FOLLOWS(to, disk[from].term) ->
       told = disk[from].term; see_told(to); stand_down(to);
       disk[to].log = (STARTS(disk[to].log, disk[from].log) -> disk[to].log : disk[from].log);
#ifdef WIPE
       wiped = wiped & ~BIT(to);
#endif
#ifndef BUG_ACKNOWLEDGE_BEFORE_THE_MARK
       raise(to);
#endif
       backers[from] = backers[from] | BIT(to);
       backers[from] = (MAJORITY(backers[from] | BIT(from)) -> ALL : backers[from]); holding(to) }
#if N <= 3
  :: d_step { disk[to].term > disk[from].term -> told = disk[to].term; see_told(from); holding(from) }
#endif
#ifdef POLL_IN_STEPS
  :: d_step { trust[from] == SUSPECT && !(asked[from] & BIT(to)) -> ask(from, to) }
#endif
  od
}

init {
  byte from, to;
  atomic {
    for (from : 0 .. N - 1) {
      run replica(from);
      for (to : 0 .. N - 1) {
        if
        :: from != to && (N <= 3 || MAY_STAND(from)) -> run link(from, to)
        :: else
        fi
      }
    }
  }
}
