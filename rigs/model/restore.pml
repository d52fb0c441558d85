/*
 * One workflow across two restores (Restore, Delivery.releaseFrom, Prefix.order). It reads, and then
 * makes two writes whose bytes follow from the read. A backup is taken at any moment, the cluster goes
 * on for any time, and the next one starts from the backup, or from an older one.
 *
 * The tool deduplicates, so a known key gets the reply to the bytes that it first came with. The
 * person looks at the tool, and tells the truth.
 */
#define WRITES 2
#define CLUSTERS 3
#define NONE 255

typedef Flow {
  byte value = NONE; /* what the read gave */
  byte next;         /* the write whose turn it is */
  byte key = NONE;   /* the cluster that made that write's order, and so its Idempotency-Key */
  byte writeCleared; /* clearedFor of that write */
  byte flowCleared;  /* clearedFor of the workflow */
};
#define COPY(to, from) to.value = from.value; to.next = from.next; to.key = from.key; \
  to.writeCleared = from.writeCleared; to.flowCleared = from.flowCleared

Flow flow, backup;
byte cluster;
bit hasBackup;

/* The tool: the bytes that it got under each key, and how often each write took effect. */
byte got[WRITES * CLUSTERS] = NONE;
byte effects[WRITES];
/* The writes that the person has chosen to repeat. */
byte wanted;
#define SLOT (flow.next * CLUSTERS + flow.key)

#ifdef BUG_RELEASE_DECIDES
#define CLEARED true
#else
#ifdef BUG_DECISION_OUTLASTS_A_RESTORE
#define CLEARED (cluster == 0 || flow.writeCleared != 0)
#else
#define CLEARED (flow.writeCleared == cluster)
#endif
#endif

#ifdef BUG_OLD_KEY
#define NEW_KEY 0
#else
#define NEW_KEY cluster
#endif

#define BEGUN (flow.next < WRITES && flow.key != NONE)

active proctype workflow() {
end:
  do
  :: atomic { flow.value == NONE -> if :: flow.value = 0 :: flow.value = 1 fi }
  :: atomic { flow.value != NONE && flow.next < WRITES && flow.key == NONE ->
       flow.key = NEW_KEY; flow.writeCleared = flow.flowCleared }
  /* An attempt. Its reply may be lost with the cluster. */
  :: atomic { BEGUN && CLEARED ->
       if
       :: got[SLOT] == NONE -> got[SLOT] = flow.value; effects[flow.next]++
       :: else
       fi;
       assert(got[SLOT] == flow.value);
       assert(effects[flow.next] == 1 || wanted & (1 << flow.next));
       if :: flow.next++; flow.key = NONE :: skip fi }

  /* The person says that it was applied, or that it was not, or wants it sent all the same. */
  :: atomic { BEGUN && !CLEARED && effects[flow.next] > 0 -> flow.next++; flow.key = NONE }
  :: atomic { BEGUN && !CLEARED && effects[flow.next] == 0 -> flow.writeCleared = cluster }
  :: atomic { BEGUN && !CLEARED -> flow.writeCleared = cluster; wanted = wanted | (1 << flow.next) }
  /* send_rest */
  :: atomic { BEGUN && !CLEARED && effects[flow.next] == 0 && effects[WRITES - 1] == 0 ->
       flow.writeCleared = cluster; flow.flowCleared = cluster }

  :: atomic { COPY(backup, flow); hasBackup = 1 }
  :: atomic { hasBackup && cluster < CLUSTERS - 1 -> cluster++; COPY(flow, backup) }
  od
}
