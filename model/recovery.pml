/*
 * Three Raft replicas with recovery.Trust and recovery.Poll. Any may restart at any time, and one
 * at a time may come back without its last entries, terms or vote, or without all of them.
 *
 * A leader sends its whole log. A vote or an acknowledgement is given in one step and counted in a
 * later one, so its sender can restart in between. A poll asks one replica a step. Among three,
 * both of Poll's conditions need every answer. Changes of members are not modelled.
 */
#define N 3
#define TERMS 2
#ifndef ENTRIES
#define ENTRIES 1 /* or 2, for a longer search */
#endif
#define NOBODY N
#define BIT(n) (1 << (n))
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
byte acked[N]; /* the log that a follower has acknowledged to this leader */

byte short_of_data = NOBODY;
byte told; /* a term in a message */
byte committed, committedIn, ledTerms;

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
#define ENOUGH(r) ((asked[r] | BIT(r)) == BIT(N) - 1)
#endif

#ifdef BUG_WHOLE_BEFORE_TERM
#define TERM_KEPT(r) true
#define KEPT_FLOOR(r) floor[r]
#else
#define TERM_KEPT(r) (disk[r].term >= floor[r])
#define KEPT_FLOOR(r) 0
#endif

inline see(r, t) {
  if
  :: t > disk[r].term -> disk[r].term = t; disk[r].voted = false; role[r] = FOLLOWER; acked[r] = 0
  :: else
  fi
}

inline holding(r) {
  if
  :: trust[r] == BOUND && LAST(disk[r].log) >= owed[r] && TERM_KEPT(r) ->
     /* From here on, the floor only rules out a vote in that term: fewer states say the same. */
     disk[r].voted = disk[r].voted || disk[r].term == FLOOR(r); floor[r] = KEPT_FLOOR(r);
     trust[r] = WHOLE; owed[r] = 0;
     short_of_data = (short_of_data == r -> NOBODY : short_of_data)
  :: else
  fi
}

inline restart(r) {
  role[r] = FOLLOWER; acked[r] = 0; asked[r] = 0;
#ifdef BUG_TRUST_THE_DISK
  trust[r] = WHOLE; floor[r] = 0; owed[r] = 0
#else
  disk[r].voted = false; trust[r] = SUSPECT; floor[r] = disk[r].term; owed[r] = LAST(disk[r].log)
#endif
}

#define MAY_LOSE(r) (short_of_data == NOBODY || short_of_data == r)

proctype replica(byte me) {
end:
  do
  :: d_step { role[me] != LEADER && disk[me].term < TERMS &&
              VOTES(me, disk[me].term + 1, disk[me].log) ->
       disk[me].term++; disk[me].voted = true; role[me] = CANDIDATE; holding(me) }
  :: d_step { role[me] == FOLLOWER && trust[me] != SUSPECT && disk[me].term < floor[me] ->
       told = floor[me]; see(me, told); told = 0; holding(me) }
  :: d_step { role[me] == ELECTED ->
       assert(!(ledTerms & BIT(disk[me].term)));
       assert(disk[me].term < committedIn || STARTS(disk[me].log, committed));
       ledTerms = ledTerms | BIT(disk[me].term); role[me] = LEADER }
  :: d_step { role[me] == LEADER && LENGTH(disk[me].log) < ENTRIES ->
       disk[me].log = disk[me].log + disk[me].term * (disk[me].log == 0 -> 1 : 4) }
  :: d_step { role[me] == LEADER && LAST(acked[me]) / 4 == disk[me].term ->
       assert(STARTS(acked[me], committed) || STARTS(committed, acked[me]));
       if
       :: LENGTH(acked[me]) > LENGTH(committed) ->
          committed = acked[me]; committedIn = disk[me].term
       :: else
       fi;
       acked[me] = 0 }
  :: d_step { trust[me] == SUSPECT && ENOUGH(me) -> trust[me] = BOUND; asked[me] = 0; holding(me) }
  :: d_step { restart(me) }
  :: d_step { MAY_LOSE(me) && disk[me].log != 0 ->
       short_of_data = me; disk[me].log = (disk[me].log < 4 -> 0 : disk[me].log % 4); restart(me) }
  :: d_step { MAY_LOSE(me) && disk[me].term > LAST(disk[me].log) / 4 ->
       short_of_data = me; disk[me].term--; disk[me].voted = false; restart(me) }
  :: d_step { MAY_LOSE(me) -> short_of_data = me; disk[me].voted = false; restart(me) }
  od
}

/* What one replica asks of another. */
proctype link(byte from, to) {
end:
  do
  :: d_step { role[from] == CANDIDATE && VOTES(to, disk[from].term, disk[from].log) &&
              LAST(disk[from].log) >= LAST(disk[to].log) &&
              (disk[from].term > disk[to].term ||
                  (disk[from].term == disk[to].term && disk[to].voted == false)) ->
       told = disk[from].term; see(to, told); told = 0; disk[to].voted = true; role[from] = ELECTED; holding(to) }
  :: d_step { role[from] == LEADER && disk[from].log != 0 &&
              disk[from].term >= disk[to].term && FOLLOWS(to, disk[from].term) ->
       told = disk[from].term; see(to, told); told = 0; role[to] = FOLLOWER;
       disk[to].log = (STARTS(disk[to].log, disk[from].log) -> disk[to].log : disk[from].log);
       acked[from] = disk[from].log; holding(to) }
  :: d_step { disk[to].term > disk[from].term -> told = disk[to].term; see(from, told); told = 0; holding(from) }
  :: d_step { trust[from] == SUSPECT && !(asked[from] & BIT(to)) ->
       asked[from] = asked[from] | BIT(to);
       floor[from] = MAX(floor[from], MAX(disk[to].term, (trust[to] == SUSPECT -> 0 : floor[to])));
       owed[from] = MAX(owed[from], LAST(disk[to].log)) }
  od
}

init {
  atomic {
    run replica(0); run replica(1); run replica(2);
    run link(0, 1); run link(0, 2); run link(1, 0); run link(1, 2); run link(2, 0); run link(2, 1)
  }
}
