/*
 * One parent and one child (growth.Steward, growth.Shipper), and the metadata (growth.Growth), for
 * two attempts. Each group sees the metadata through its leader's copy, which may be of any age, and
 * so goes back when the leader changes. A consignment or a report stays deliverable for ever.
 *
 * One thing moves, and may be used only once: an id, a shared key, or with TOKEN a limit's token,
 * whose keeper goes by its node's count. With CALLS it is a write instead, whose outcome only its
 * worker knows, beside a read that fills its tool's one place.
 */
#if defined(BUG_REFILLS_STAY_BEHIND) || defined(BUG_LEAD_WITH_AN_OLD_COUNT)
#define TOKEN
#endif
#if defined(BUG_PARENT_ACKNOWLEDGES_A_MOVED_WRITE) || defined(BUG_CHILD_COUNTS_NO_OPEN_READS)
#define CALLS
#endif
#define BIT(n) (1 << (n))
#define TERMS 2 /* in which the parent copies */

mtype = { FOUNDING, COPYING, SEALING, DONE, ABANDONED, SERVING, SEALED, FILLING, FILLED, SPARE, ABSENT };

/* The metadata's versions. The first is from before the order. */
mtype stage[7]; byte attempt[7], latest;
#define GROWN(v) (stage[v] == DONE)
#define WANTS_COPY(v) (stage[v] == COPYING || stage[v] == SEALING)
#ifdef BUG_UNSEAL_ON_AN_OLD_COPY
#define ENDED(a, v) (attempt[v] != a || !WANTS_COPY(v))
#else
#define ENDED(a, v) (attempt[v] > a || (attempt[v] == a && stage[v] == ABANDONED))
#endif

mtype parent = SERVING, child = ABSENT;
byte parentSees, childSees, parentTerm = 1, childTerm = 1, lastServed;
byte sealedIn, copy, held; /* a copy is named by its attempt and term; 0 is none */
bit parentGrown;
#define COPY(a, t) (((a) - 1) * TERMS + (t))
#define ATTEMPT(c) (((c) + TERMS - 1) / TERMS)
#define TERM(c) (((c) - 1) % TERMS + 1)

/* Sets of copies: whose first and last consignments have left, and which carry the thing as used. */
byte first, last, firstUsed, lastUsed;
byte delivered; /* a set of attempts */

bit used, atParent, atChild;
bit workerKnows, readOpen;

inline publish(s, a) { latest++; stage[latest] = s; attempt[latest] = a }

inline use(record) {
#ifdef CALLS
  /* A worker that knows nothing of a write says that it was never sent. */
  if
  :: workerKnows -> record = true; workerKnows = false
  :: else -> assert(!used); used = true; workerKnows = true
  fi
#else
  assert(!used); used = true; record = true
#endif
}

inline choose_copy(sees) { sees = 0; do :: sees < latest -> sees++ :: break od }

active proctype metadata() {
end:
  do
  :: d_step { latest == 0 -> publish(FOUNDING, 1) }
  :: d_step { stage[latest] == FOUNDING && child != ABSENT -> publish(COPYING, 1) }
  :: d_step { stage[latest] == COPYING -> publish(SEALING, attempt[latest - 1]) }
#ifdef BUG_SWITCH_ON_AN_OLD_REPORT
  :: d_step { stage[latest] == SEALING && delivered != 0 -> publish(DONE, attempt[latest - 1]) }
#else
  :: d_step { stage[latest] == SEALING && (delivered & BIT(attempt[latest])) -> publish(DONE, attempt[latest - 1]) }
#endif
  :: d_step { stage[latest] == SEALING && attempt[latest] == 1 -> publish(COPYING, 2) }
  :: d_step { WANTS_COPY(latest) -> publish(ABANDONED, attempt[latest - 1]) }
  od
}

#ifdef BUG_LEAD_WITH_AN_OLD_COUNT
#define AGREES true
#else
#define AGREES (parentGrown == GROWN(parentSees))
#endif
#ifdef BUG_NEW_LEADER_FORGETS_THE_SEAL
#define SERVES (AGREES && (parent == SERVING || (copy == 0 && stage[parentSees] != SEALING)))
#else
#define SERVES (AGREES && parent == SERVING)
#endif
#if defined(TOKEN)
#define OWNS (!GROWN(parentSees))
#elif defined(BUG_PARENT_ANSWERS_FOR_WHAT_LEFT)
#define OWNS true
#else
#define OWNS (!parentGrown)
#endif

active proctype old() {
end:
  do
  :: d_step { parentSees < latest -> parentSees++ }
  :: atomic { parentTerm < TERMS || parentGrown ->
       parentTerm = TERMS; copy = 0; choose_copy(parentSees) }
  :: d_step { SERVES && OWNS && !atParent -> lastServed = parentTerm; use(atParent) }
#ifdef CALLS
  :: d_step { SERVES && OWNS && !readOpen -> readOpen = true }
  :: readOpen = false
#ifdef BUG_PARENT_ACKNOWLEDGES_A_MOVED_WRITE
  :: d_step { SERVES && !OWNS -> workerKnows = false }
#endif
#endif

  :: d_step { !parentGrown && WANTS_COPY(parentSees) && ATTEMPT(copy) != attempt[parentSees] &&
              (parent == SERVING || sealedIn == attempt[parentSees]) ->
       copy = COPY(attempt[parentSees], parentTerm); first = first | BIT(copy);
#ifndef TOKEN
       firstUsed = firstUsed | (atParent << copy)
#endif
     }
  :: d_step { parent == SERVING && !parentGrown && stage[parentSees] == SEALING ->
       parent = SEALED; sealedIn = attempt[parentSees] }
  :: d_step { parent == SEALED && ATTEMPT(copy) == sealedIn && !(last & BIT(copy)) ->
       last = last | BIT(copy);
#ifndef BUG_REFILLS_STAY_BEHIND
       lastUsed = lastUsed | ((atParent << copy) & ~firstUsed) /* only what has changed */
#endif
     }
  :: d_step { parent == SEALED && copy != 0 && (last & BIT(copy)) && child == FILLED && ATTEMPT(held) == ATTEMPT(copy) ->
       delivered = delivered | BIT(ATTEMPT(copy)) }
  :: d_step { parent == SEALED && GROWN(parentSees) ->
       parent = SERVING; parentGrown = true; atParent = false; copy = 0; sealedIn = 0 }
  :: d_step { parent == SEALED && !GROWN(parentSees) && ENDED(sealedIn, parentSees) ->
       parent = SERVING; copy = 0; sealedIn = 0 }
  od
}

#ifdef BUG_CHILD_KEEPS_AN_EARLY_TERM
#define SUCCEEDS(c) true
#else
#define SUCCEEDS(c) (childTerm > TERM(c))
#endif
#ifdef BUG_EMPTY_A_FILLED_CHILD
#define REPLACES(c) (c > held)
#else
#define REPLACES(c) (child == FILLING -> c > held : ATTEMPT(c) > ATTEMPT(held))
#endif
#ifdef BUG_LATE_CONSIGNMENT_OF_AN_ABANDONED_ATTEMPT
#define CONTINUES(c) (TERM(c) == TERM(held))
#else
#define CONTINUES(c) (c == held)
#endif

active proctype new() {
end:
  do
  /* A node may found it on any copy that is from before its members could change. */
  :: d_step { latest > 0 && child == ABSENT -> child = SPARE }
#ifdef BUG_WIPED_NODE_FOUNDS_IT_AGAIN
  /* With later members, it may be a second group, which has no remit. */
  :: d_step { GROWN(latest) -> child = SERVING; atChild = false; childTerm = TERMS + 1 }
#endif
  :: atomic { child == FILLING || child == FILLED -> choose_copy(childSees); d_step {
       if
       :: child == FILLED && GROWN(childSees) -> child = SERVING; assert(childTerm > lastServed)
       :: !GROWN(childSees) && ENDED(ATTEMPT(held), childSees) -> child = SPARE; atChild = false
       :: else
       fi;
       childSees = 0 } }
  :: d_step { child == SERVING && !atChild -> use(atChild) }
#ifdef CALLS
#ifdef BUG_CHILD_COUNTS_NO_OPEN_READS
  :: d_step { child == SERVING -> assert(!readOpen) }
#else
  :: d_step { child == SERVING && !readOpen -> assert(!(SERVES && OWNS)) }
#endif
#endif
  :: d_step { GROWN(latest) -> assert(child == FILLED || child == SERVING) }
  od
}

active [2 * TERMS] proctype consignments() {
  byte c = _pid - 2;
end:
  do
  :: d_step { (first & BIT(c)) && child != SERVING && !SUCCEEDS(c) -> childTerm = TERM(c) + 1 }
  :: d_step { (first & BIT(c)) && child != SERVING && SUCCEEDS(c) && REPLACES(c) ->
       child = FILLING; held = c; atChild = (firstUsed >> c) & 1 }
  :: d_step { (last & BIT(c)) && child == FILLING && CONTINUES(c) ->
       child = FILLED; atChild = atChild | ((lastUsed >> c) & 1) }
  od
}
