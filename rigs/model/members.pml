/*
 * One member joins replicas 0, 1 and 2, or with LEAVE one leaves them, in Ratis's way: a joint entry,
 * and then one that names the new members, which a leader that is elected in between logs at once.
 * It checks what ratis.Elections, ratis.Intake and ratis.Sender add. A replica counts by the last
 * members in its own log, stands if the new ones include it, and votes for a more complete log whether
 * or not its own names the candidate. A leader sends its last entry before it has synced it,
 * and so may lose it in a crash. Otherwise every disk is kept: recovery.pml loses them.
 *
 * A candidate may give up, and a vote may fall between the check of a leader's entries and their append.
 * A leader sends any part of its log, and each term starts with an entry that names the members.
 * Beside safety, no state may be stuck: among any live majority of the members, one can be elected.
 */
#if defined(BUG_LEAVER_HEARS_FIRST) || defined(BUG_ACKNOWLEDGE_AFTER_A_VOTE)
#define LEAVE
#endif
#ifdef LEAVE
#define N 3
#define NEW 3
#else
#define N 4
#define NEW 15
#endif
#define OLD 7
#define TERMS 3
#define ENTRIES 3
#define BIT(n) (1 << (n))
#define SIZE(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))
#define MAJORITY(s, of) (2 * SIZE((s) & (of)) > SIZE(of))

/* An entry is four bits, its term above its members, and a log has its first entry lowest. */
#define BEFORE 1
#define JOINT 2
#define AFTER 3
#define LENGTH(l) ((l) == 0 -> 0 : ((l) < 16 -> 1 : ((l) < 256 -> 2 : 3)))
#define TIP(l) ((l) < 16 -> (l) : ((l) < 256 -> (l) >> 4 : (l) >> 8))
#define LAST(l) ((TIP(l) >> 2) * 4 + LENGTH(l))
#define FIRST(l, n) ((l) & ((1 << 4 * (n)) - 1))
#define STARTS(l, prefix) (FIRST(l, LENGTH(prefix)) == (prefix))
#define NAMED(l) ((l) == 0 -> BEFORE : TIP(l) & 3)
#define CURRENT(m) ((m) == BEFORE -> OLD : NEW)
#define QUORUM(s, m) (MAJORITY(s, CURRENT(m)) && ((m) != JOINT || MAJORITY(s, OLD)))

#ifdef BUG_NEWCOMER_DOES_NOT_STAND
#define STANDS(r) (CURRENT(members[r]) & (members[r] == JOINT -> OLD : 15) & BIT(r))
#else
#define STANDS(r) (CURRENT(members[r]) & BIT(r))
#endif
#define SYNCED(r) (backers[r] & BIT(r))
#define STRANGER(voter, candidate) (!(CURRENT(members[voter]) & BIT(candidate)))
#if defined(BUG_NO_VOTE_FOR_A_STRANGER)
#define TO_A_STRANGER(voter, candidate) false
#elif defined(BUG_ANY_STRANGER)
#define TO_A_STRANGER(voter, candidate) true
#else
#define TO_A_STRANGER(voter, candidate) (LAST(entries[candidate]) > LAST(entries[voter]))
#endif
#define WOULD_VOTE(v, c) (STRANGER(v, c) -> TO_A_STRANGER(v, c) : LAST(entries[c]) >= LAST(entries[v]))

short entries[N], committed;
byte term[N], members[N] = BEFORE, committedIn, ledTerms;
bit voted[N];
mtype = { FOLLOWER, CANDIDATE, LEADER };
mtype role[N] = FOLLOWER;
byte backers[N]; /* who has voted for this candidate, or holds this leader's whole log */
bit settled[N]; /* whether this leader's whole log has committed */
byte live, who, whom, willing; /* within one step only */
bit someone, longest;

inline stand_down(r) { role[r] = FOLLOWER; backers[r] = 0; settled[r] = false }

inline see(r, t) {
  if
  :: t > term[r] -> term[r] = t; voted[r] = false; stand_down(r)
  :: else
  fi
}

inline append(r, named) {
  entries[r] = entries[r] | (term[r] * 4 + named) << 4 * LENGTH(entries[r]);
  members[r] = NAMED(entries[r]); backers[r] = 0; settled[r] = false
}

/* After a power cut every replica owes the most complete log of them all, so that one must stand. */
inline check_progress() {
  for (live : 1 .. BIT(N) - 1) {
    if
    :: QUORUM(live, JOINT) ->
       someone = false;
       for (who : 0 .. N - 1) {
         willing = BIT(who); longest = true;
         for (whom : 0 .. N - 1) {
           willing = willing | ((live & BIT(whom)) && WOULD_VOTE(whom, who) -> BIT(whom) : 0);
           longest = longest && (!(live & BIT(whom)) || LAST(entries[who]) >= LAST(entries[whom]))
         }
         someone = someone || ((live & BIT(who)) && longest && STANDS(who) && QUORUM(willing, members[who]))
       }
       assert(someone)
    :: else
    fi
  }
  live = 0; who = 0; whom = 0; willing = 0; someone = false; longest = false
}

proctype replica(byte me) {
end:
  do
  :: d_step { role[me] != LEADER && STANDS(me) && term[me] < TERMS && LENGTH(entries[me]) < ENTRIES ->
       term[me]++; voted[me] = true; role[me] = CANDIDATE; backers[me] = BIT(me) }
  :: d_step { role[me] == CANDIDATE -> stand_down(me) }
  :: d_step { role[me] == CANDIDATE && QUORUM(backers[me], members[me]) ->
       assert(!(ledTerms & BIT(term[me])));
       assert(term[me] < committedIn || STARTS(entries[me], committed));
       ledTerms = ledTerms | BIT(term[me]); role[me] = LEADER;
       append(me, (members[me] == BEFORE -> BEFORE : AFTER)) }
  :: d_step { role[me] == LEADER && !SYNCED(me) -> backers[me] = backers[me] | BIT(me) }
  :: d_step { role[me] == LEADER && !SYNCED(me) ->
       entries[me] = FIRST(entries[me], LENGTH(entries[me]) - 1); members[me] = NAMED(entries[me]);
       stand_down(me); check_progress() }
  :: d_step { role[me] == LEADER && SYNCED(me) && !settled[me] && QUORUM(backers[me], members[me]) ->
       assert(STARTS(entries[me], committed) || STARTS(committed, entries[me]));
       settled[me] = true;
       if
       :: LENGTH(entries[me]) > LENGTH(committed) -> committed = entries[me]; committedIn = term[me]
       :: else
       fi }
  /* A leader that is to leave hands over first. */
  :: d_step { settled[me] && members[me] != AFTER && (NEW & BIT(me)) && LENGTH(entries[me]) < ENTRIES ->
       append(me, members[me] + 1); check_progress() }
  od
}

#ifdef BUG_LEAVER_HEARS_FIRST
#define MAY_HEAR(from, to) true
#else
#define MAY_HEAR(from, to) ((CURRENT(members[from]) & BIT(to)) || MAJORITY(backers[from], CURRENT(members[from])))
#endif

inline deliver(count) {
  see(to, term[from]); stand_down(to);
  if
  :: STARTS(entries[to], FIRST(entries[from], count))
  :: else ->
#ifdef BUG_CUT_FORGETS_MEMBERS
     members[to] = (STARTS(entries[from], entries[to]) -> NAMED(FIRST(entries[from], count)) : BEFORE);
#else
     members[to] = NAMED(FIRST(entries[from], count));
#endif
     entries[to] = FIRST(entries[from], count)
  fi;
  backers[from] = backers[from] | (count == LENGTH(entries[from]) -> BIT(to) : 0);
  check_progress()
}

#define SENDS (role[from] == LEADER && term[from] >= term[to] && MAY_HEAR(from, to))

#define ASKS(c) (role[c] == CANDIDATE && term[c] > term[from] && WOULD_VOTE(to, c))
#define OVERTAKES(c) (SENDS && STARTS(entries[from], entries[to]) && ASKS(c))

inline vote_then_append(c) {
  see(to, term[c]); voted[to] = true; backers[c] = backers[c] | BIT(to);
  entries[to] = entries[from]; members[to] = NAMED(entries[to]);
#ifdef BUG_ACKNOWLEDGE_AFTER_A_VOTE
  backers[from] = backers[from] | BIT(to);
#endif
  check_progress()
}

proctype link(byte from, to) {
end:
  do
  :: d_step { role[from] == CANDIDATE && WOULD_VOTE(to, from) &&
              (term[from] > term[to] || (term[from] == term[to] && !voted[to])) ->
#ifdef BUG_VOTE_BEHIND_RATIS
       if
       :: STRANGER(to, from) /* Only the file changes, so the running replica goes on as before. */
       :: else -> see(to, term[from]); voted[to] = true
       fi;
#else
       see(to, term[from]); voted[to] = true;
#endif
       backers[from] = backers[from] | BIT(to) }
  :: d_step { SENDS -> deliver(LENGTH(entries[from])) }
  :: d_step { SENDS && LENGTH(entries[from]) > 1 && (CURRENT(members[from]) & BIT(to)) -> deliver(LENGTH(entries[from]) - 1) }
  :: d_step { OVERTAKES(0) -> vote_then_append(0) }
  :: d_step { OVERTAKES(1) -> vote_then_append(1) }
  :: d_step { OVERTAKES(2) -> vote_then_append(2) }
#if N > 3
  :: d_step { OVERTAKES(3) -> vote_then_append(3) }
#endif
  :: d_step { term[to] > term[from] -> see(from, term[to]) }
  od
}

init {
  byte from, to;
  atomic {
    for (from : 0 .. N - 1) {
      run replica(from);
      for (to : 0 .. N - 1) {
        if
        :: from != to -> run link(from, to)
        :: else
        fi
      }
    }
  }
}
