/*
 * When a replica's mark can be believed (disk.Mark, recovery.KnownMarks, host.MarkExchange). Each vote or
 * acknowledgement is just a promise here, and a mark or a farewell is stale once one has been made
 * that it does not cover. No stale one may be believed. recovery.pml shows that this is enough.
 *
 * The replica crashes or stops, and starts, any number of times. A start may be without the mark:
 * its volume has moved to another machine, or it runs an older release. Its PEERS restart at any
 * time. A check-in or a showing may arrive at any later time. A power cut deletes the mark.
 *
 * With MEMBERS, a change of members may commit, after which a poll needs none of these peers.
 * It may end, and another begin. A peer forgets at the first passing of its entry. Sending that entry
 * again once the change has ended is no step here, so the search shows that it needs none.
 * With IMAGE, the machine's memory is copied at any time, and put back while the replica is down.
 * That sets its clock back. If it does not, a peer can tell only by a check-in since the copy, so
 * the search then lets only such peers answer: the rest is a stated limit.
 */
#if defined(BUG_TOO_FEW_CONFIRM)
#define PEERS 4
#endif
#if defined(BUG_PEER_IGNORES_A_CHANGE) || defined(BUG_MARK_IGNORES_A_CHANGE) || defined(BUG_CHECK_IN_DURING_A_CHANGE)
#define MEMBERS
#endif
#if defined(BUG_IMAGE_CLOCK_UNCHECKED) || defined(BUG_IMAGE_SERIAL_UNCHECKED)
#define IMAGE
#endif
#ifndef PEERS
#define PEERS 2
#endif
#define BIT(n) (1 << (n))
#define ALL (BIT(PEERS) - 1)
#define SIZE(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))
#define MAJORITY(n) (2 * (n) > PEERS + 1)
#define ADD(s, p) s = s | BIT(p)
#define DROP(s, p) s = s & ~BIT(p)
#define HAS(s, p) ((s & BIT(p)) != 0)

mtype = { DOWN, SUSPECT, TRUSTED };
mtype replica = TRUSTED;
bit home = true;  /* whether this start can reach the mark */
bit exists, stale; /* the mark */
byte asked, confirmed; /* by this start */

/* Sets of peers. */
byte knows;    /* has had a check-in under the mark's present name */
byte stranger; /* has been asked by this start, which has not shown the mark */
byte missed;   /* was asked by an earlier start, which never showed it */
byte ticket;   /* would take the check-in that is on its way */
byte onTheWay, lateShowing;

byte keepers, kept, handed;
bit farewellStale;

byte changing; /* the peers that hold an entry which changes the members */
bit changingHere;
#define CHANGED MAJORITY(SIZE(changing) + changingHere)

bit imaged, imageStale, clockKept;
byte imageKnows, heardSince; /* who knows the image's name; who has had a check-in since the copy */
byte ahead, clockBehind;     /* who knows a later serial than the mark's; who sees lost time */

#ifdef BUG_TOO_FEW_CONFIRM
#define ENOUGH (confirmed != 0)
#elif defined(BUG_NOBODY_CONFIRMS)
#define ENOUGH true
#else
#define ENOUGH MAJORITY(SIZE(confirmed) + 1)
#endif
#ifdef BUG_CHECK_IN_DURING_A_CHANGE
#define SETTLED(open) true
#else
#define SETTLED(open) (!(open))
#endif
#if defined(BUG_IMAGE_CLOCK_UNCHECKED)
#define RESTORED(p) HAS(ahead, p)
#elif defined(BUG_IMAGE_SERIAL_UNCHECKED)
#define RESTORED(p) HAS(clockBehind, p)
#else
#define RESTORED(p) (HAS(ahead, p) || HAS(clockBehind, p))
#endif

inline rename() { knows = 0; stranger = 0; missed = 0; onTheWay = 0; ticket = 0; lateShowing = 0; ahead = 0; clockBehind = 0 }
inline delete() { exists = false; stale = false; rename() }
inline forget(p) {
  DROP(knows, p); DROP(stranger, p); DROP(missed, p); DROP(ahead, p); DROP(clockBehind, p);
  DROP(imageKnows, p); DROP(heardSince, p)
}
inline go_down() {
  replica = DOWN; home = true; asked = 0; confirmed = 0; handed = 0; missed = missed | stranger; stranger = 0
}
inline trust() { replica = TRUSTED; asked = 0; confirmed = 0; handed = 0 }

active proctype self() {
end:
  do
  :: d_step { replica == TRUSTED -> /* a promise */
       stale = exists && !home; farewellStale = (kept != 0); imageStale = imaged }
  :: d_step { replica != DOWN -> go_down() }
  :: d_step { replica == DOWN -> delete() }
  :: d_step { replica == DOWN -> replica = SUSPECT }
  :: d_step { replica == DOWN -> replica = SUSPECT; home = false }
  :: atomic { replica == TRUSTED && kept == 0 && !changingHere && changing == 0 ->
       if :: keepers = BIT((PEERS + 1) / 2) - 1 :: keepers = ALL & ~(BIT(PEERS / 2) - 1) fi;
#ifndef BUG_MARK_OUTLASTS_A_FAREWELL
       if :: home -> delete() :: else fi;
#endif
       kept = keepers; farewellStale = false; go_down() }

  /* The three ways back. Among five, a poll can do without one peer. */
  :: d_step { replica == SUSPECT && (SIZE(asked) > PEERS / 2 || CHANGED) -> trust() }
  :: d_step { replica == SUSPECT && handed != 0 && handed == keepers -> assert(!farewellStale); trust() }
  :: d_step { replica == SUSPECT && home && exists && ENOUGH -> assert(!stale); trust() }

#ifdef MEMBERS
  :: d_step { replica == TRUSTED && kept == 0 && !changingHere -> changingHere = true;
#ifndef BUG_MARK_IGNORES_A_CHANGE
       if :: home -> rename() :: else fi
#endif
     }
  :: d_step { CHANGED -> changing = 0; changingHere = false }
#endif
#ifdef IMAGE
  :: d_step { exists && !imaged && !clockKept && onTheWay == 0 ->
       imaged = true; imageStale = stale; imageKnows = knows & ~missed & ~stranger; heardSince = ahead }
  :: atomic { replica == DOWN && imaged ->
       delete(); exists = true; stale = imageStale; knows = imageKnows; ahead = heardSince & knows;
       if :: clockBehind = knows :: clockKept = true fi;
       imaged = false; imageStale = false; imageKnows = 0; heardSince = 0 }
#endif
  od
}

active [PEERS] proctype peer() {
  byte p = _pid - 1;
end:
  do
  :: d_step { forget(p); DROP(ticket, p); DROP(kept, p) } /* a restart */

  /* The mark is raised before a check-in, which is how a stale one becomes good again. */
  :: d_step { replica == TRUSTED && home && SETTLED(changingHere) ->
       exists = true; stale = false; ADD(onTheWay, p);
       if :: SETTLED(HAS(changing, p)) -> ADD(ticket, p) :: else fi }
  :: d_step { HAS(onTheWay, p) ->
       if
#ifdef BUG_CHECK_IN_ARRIVES_LATE
       :: SETTLED(HAS(changing, p)) ->
#else
       :: SETTLED(HAS(changing, p)) && HAS(ticket, p) ->
#endif
          ADD(knows, p); DROP(stranger, p); DROP(missed, p); DROP(ahead, p); DROP(clockBehind, p);
          heardSince = heardSince | (imageKnows & BIT(p))
       :: else
       fi;
       DROP(onTheWay, p); DROP(ticket, p) }

  /* A poll's question, which every release asks. */
  :: d_step { replica == SUSPECT ->
       ADD(asked, p); DROP(ticket, p); handed = handed | (kept & BIT(p)); DROP(kept, p);
#ifndef BUG_MOVED_VOLUME_OR_OLDER_RELEASE_UNNOTICED
       if
#ifdef BUG_ONLY_THE_LAST_ASKER_COUNTS
       :: HAS(missed, p) -> DROP(missed, p); ADD(stranger, p)
#else
       :: HAS(missed, p) -> forget(p)
#endif
       :: else -> stranger = stranger | (knows & BIT(p))
       fi
#endif
     }

  :: d_step { replica == SUSPECT && home && exists && (!clockKept || HAS(ahead, p)) ->
       if
       :: HAS(knows, p) && !HAS(missed, p) && !RESTORED(p) -> DROP(stranger, p); ADD(confirmed, p)
       :: HAS(missed, p) -> forget(p)
       :: else
       fi;
       lateShowing = lateShowing | (knows & BIT(p) & 1) } /* One peer's is enough. */
  :: d_step { HAS(lateShowing, p) && !home -> DROP(lateShowing, p);
#ifdef BUG_SHOWING_ARRIVES_LATE
       DROP(stranger, p)
#else
       if :: HAS(stranger, p) || HAS(missed, p) -> forget(p) :: else fi
#endif
     }

#ifdef MEMBERS
  :: d_step { kept == 0 && handed == 0 && !HAS(changing, p) -> ADD(changing, p);
#ifndef BUG_PEER_IGNORES_A_CHANGE
       forget(p); DROP(ticket, p)
#endif
     }
#endif
  od
}
