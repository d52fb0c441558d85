/*
 * A backup (Backup.cut, KeyMail) of the shards of keys.pml, which it copies in any order while
 * they run. A restored cluster goes on from the copies, so they must agree on who has the key.
 * restore.pml checks what it may then send.
 */
#define FLOWS 2
#define ALL ((1 << (FLOWS + 1)) - 1)
#define HEARS(shard) !(paused & (1 << (shard)))
byte paused;
#include "keys.pml"

byte asked, copied;
mtype flowCopy[FLOWS];
byte appliedCopy, holderCopy;
bit receiptCopy;

active [FLOWS + 1] proctype shard() {
  byte s = _pid - FLOWS;
#ifndef BUG_NO_PAUSE
  atomic { paused = paused | BIT(s); asked = asked | BIT(s) }
#ifndef BUG_COPY_BEFORE_ALL_ARE_PAUSED
  asked == ALL;
#endif
#endif
  atomic {
    if
    :: s == FLOWS -> holderCopy = holder; receiptCopy = hasReceipt
    :: else -> flowCopy[s] = flow[s]; appliedCopy = appliedCopy | (applied & BIT(s))
    fi;
    copied = copied | BIT(s); paused = paused & ~BIT(s)
  }
}

active proctype restore() {
  byte w;
  atomic {
    copied == ALL;
    for (w : 0 .. FLOWS - 1) {
      /* A write that may be sent has the key. */
      assert(flowCopy[w] != WRITING || (holderCopy == w && !receiptCopy));
      /* One that was applied keeps it for its window, and its receipt is in one of the copies. */
      assert(!(appliedCopy & running & BIT(w)) || (holderCopy == w && (receiptCopy || flowCopy[w] != OVER)))
    }
  }
}
