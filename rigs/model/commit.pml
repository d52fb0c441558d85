/*
 * The commit rule (ReadTurn, Reads.maySend, Journal) for the runbook
 *
 *   0: read   1: read, on 0's output   2: write, on 1's output   3: read, which the write changes
 *
 * The planner is the worst there can be: it starts any read with any argument at any time. Results
 * are late, doubled or lost, and leaders are replaced. Every committed output must be the serial
 * run's, and the write must carry the serial run's argument.
 */
#define STEPS 4
#define WRITE 2
#define NONE 9
/* A version is a step, an argument, and whether it follows the write. */
#define VERSION(step, arg, after) ((step) * 4 + (arg) * 2 + (after))

bit first, flips, written;     /* the world */
byte result[16] = NONE;        /* real results at workers; any leader may adopt them */
bit asked[16];
byte output[STEPS], confirmed; /* the leader's memory */
byte committed;                /* how much of it is in the log */

#define REPLY(step, arg) (step == 0 -> first : (step == 1 -> (arg) ^ flips : (arg) ^ written))
#define SERIAL(step) (step == 0 -> first : (step == 3 -> first ^ flips ^ 1 : first ^ flips))
#define ARG(step) (step == 0 -> 0 : output[step - 1])
#define AFTER (confirmed > WRITE -> 1 : 0)
#define WANTED VERSION(confirmed, ARG(confirmed), AFTER)

inline reads(step, arg) {
  if
  :: !asked[VERSION(step, arg, AFTER)] && (!AFTER || committed > WRITE) ->
       asked[VERSION(step, arg, AFTER)] = 1
  :: asked[VERSION(step, arg, 0)] -> result[VERSION(step, arg, 0)] = REPLY(step, arg)
  :: asked[VERSION(step, arg, 1)] -> result[VERSION(step, arg, 1)] = REPLY(step, arg)
  fi
}

inline confirm(value) {
  output[confirmed] = value;
  assert(output[confirmed] == SERIAL(confirmed));
  confirmed++
}

active proctype shard() {
  atomic { if :: first = 0 :: first = 1 fi; if :: flips = 0 :: flips = 1 fi };
end:
  do
  :: atomic { reads(0, 0) }
  :: atomic { reads(1, 0) }
  :: atomic { reads(1, 1) }
  :: atomic { reads(3, 0) }
  :: atomic { reads(3, 1) }
  :: atomic { confirmed < STEPS && confirmed != WRITE && result[WANTED] != NONE ->
       confirm(result[WANTED]) }
#ifdef BUG_ANY_VERSION
  :: atomic { confirmed == 1 && result[VERSION(1, 0, 0)] != NONE -> confirm(result[VERSION(1, 0, 0)]) }
#endif
#ifdef BUG_NO_BARRIER
  :: atomic { confirmed == 3 && result[WANTED - 1] != NONE -> confirm(result[WANTED - 1]) }
#endif
  :: atomic { confirmed == WRITE && committed == WRITE -> written = 1; confirm(output[1]) }
  :: atomic { committed < confirmed -> committed = confirmed }
  :: atomic { committed < confirmed -> confirmed = committed } /* a new leader */
  od
}
