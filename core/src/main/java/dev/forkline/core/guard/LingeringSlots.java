package dev.forkline.core.guard;

import java.util.ArrayList;
import java.util.List;

/** Slots that stay taken although no leader on this node waits for their calls. */
final class LingeringSlots {
  private record Slot(long until, long revision) {}

  private final List<Slot> slots = new ArrayList<>();

  /** A call whose leader stopped, at that revision of the node's seats. It may still be open. */
  void orphan(long until, long revision) {
    slots.add(new Slot(until, revision));
  }

  /** Frees those whose time is up, and those that the shards' new leaders now count. */
  void free(long countedRevision, long now) {
    slots.removeIf(slot -> now >= slot.until() || slot.revision() < countedRevision);
  }

  int count() {
    return slots.size();
  }
}
