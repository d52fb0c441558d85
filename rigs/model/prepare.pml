/*
 * Preparations under the commit rule (Preparations, ReadTurn.keepAdopted, Call.takeTurn), for one
 * read whose argument is the workflow's input and which may be pinned to workflow.started_at.
 *
 * A preparation starts the read under a nonce of its own. A submission adopts it, takes over a copy
 * that another shard hands over, or starts afresh. Time passes, results are late, and leaders are
 * replaced. Workers keep every call for the next leader. The committed reply must be for the
 * submitted input and start, fresh at its turn, and no older than the workflow's state admits.
 */
#define END 5    /* of time */
#define LIFE 3   /* a preparation's minute */
#define NONCES 3
#define NONE 9

byte now, freshFor;

/* At the workers, by nonce. A version is a nonce, an input and a pinned start. */
byte sentAt[NONCES] = NONE, pinned[NONCES];
bit arg[NONCES], replied[NONCES];
byte nonces;

/* In one leader's memory. */
byte prepared = NONE, preparedAt;
bit preparedInput;
byte turnAt;
bit inherited; /* whether this leader found the call open at a worker */

/* In the log. */
bit submitted, input, adopted, committed;
byte nonce, startedAt, start;

#define USEFUL (prepared != NONE && sentAt[prepared] != NONE)
#ifdef BUG_NO_EXPIRY
#define YOUNG 1
#else
#define YOUNG (now - preparedAt < LIFE)
#endif
#define ADOPTABLE (USEFUL && YOUNG && preparedInput == input)
#define NAMED (sentAt[nonce] != NONE && arg[nonce] == input && pinned[nonce] == start)

/* An open call of the first step was sent in its turn, unless the workflow was prepared. */
#ifdef BUG_FIRST_STEP_IS_ALWAYS_FRESH
#define KEPT inherited
#else
#define KEPT (inherited && (!adopted || sentAt[nonce] + freshFor >= startedAt))
#endif
#define FRESH (KEPT || sentAt[nonce] + freshFor >= turnAt)

inline send(name, value, moment) {
  sentAt[name] = now; arg[name] = value; pinned[name] = moment; replied[name] = 0
}

inline submit() {
  submitted = 1; startedAt = now; turnAt = now;
  if
  :: ADOPTABLE -> adopted = 1; nonce = prepared; start = preparedAt
  :: ADOPTABLE -> /* Another shard hands its finished call over, under a new name. */
       adopted = 1; nonce = nonces; start = preparedAt;
       if
       :: replied[prepared] ->
            send(nonce, arg[prepared], pinned[prepared]); replied[nonce] = 1;
#ifndef BUG_HANDOVER_RENEWS
            sentAt[nonce] = sentAt[prepared];
#endif
            truly = sentAt[prepared]
       :: else
       fi
#ifdef BUG_ADOPT_UNMARKED
  :: USEFUL && preparedInput == input -> nonce = prepared; start = pinned[prepared]
#endif
  :: nonce = nonces; start = now
  fi;
  truly = (truly == NONE -> sentAt[nonce] : truly);
  prepared = NONE
}

active proctype shard() {
  byte truly = NONE; /* when the workflow's call really left */
  atomic { if :: freshFor = 1 :: freshFor = 4 fi };
end:
  do
  :: atomic { now < END -> now++ }
  :: atomic { !submitted && nonces < NONCES - 1 ->
       prepared = nonces; nonces++; preparedAt = now;
       if :: preparedInput = 0 :: preparedInput = 1 fi }
  :: atomic { prepared != NONE && sentAt[prepared] == NONE -> send(prepared, preparedInput, preparedAt) }
  :: atomic { prepared != NONE && sentAt[prepared] != NONE -> replied[prepared] = 1 }
  :: atomic { prepared = NONE } /* dropped, or its leader is gone */
  :: atomic { !submitted -> if :: input = 0 :: input = 1 fi; submit() }
  :: atomic { submitted && !committed && !(NAMED && FRESH) ->
       send(nonce, input, start); truly = now; inherited = 0 }
  :: atomic { submitted && NAMED -> replied[nonce] = 1 }
  :: atomic { submitted && !committed -> /* a new leader */
       turnAt = now; inherited = NAMED && !replied[nonce] }
  :: atomic { submitted && !committed && NAMED && FRESH && replied[nonce] ->
       committed = 1;
       assert(arg[nonce] == input && pinned[nonce] == start);
       assert(truly + freshFor >= startedAt);
       assert(truly >= startedAt || (adopted && startedAt - truly < LIFE)) }
  od
}
