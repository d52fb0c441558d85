package dev.forkline.core.shard.copies;

import dev.forkline.core.protocol.CopyMessage.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A leader's open attempts, by their requests. */
final class OpenCopies {
  private final Map<Long, Copy> newest = new HashMap<>();
  private long opened;

  /** How many there have ever been. */
  long opened() {
    return opened;
  }

  void add(Copy copy) {
    copy.openedBefore = opened++;
    copy.older = newest.put(copy.request, copy);
    if (copy.older != null) {
      copy.older.newer = copy;
    }
  }

  void remove(Copy copy) {
    if (copy.older != null) {
      copy.older.newer = copy.newer;
    }
    if (copy.newer != null) {
      copy.newer.older = copy.older;
    } else if (copy.older != null) {
      newest.put(copy.request, copy.older);
    } else {
      newest.remove(copy.request);
    }
    copy.older = null;
    copy.newer = null;
  }

  /** Those that could excuse this failure. */
  List<Copy> beside(Failure failure) {
    var found = new ArrayList<Copy>();
    for (long request : new long[] {failure.request(), Hashes.withAnyArgs(failure.request())}) {
      for (Copy copy = newest.get(request); copy != null; copy = copy.older) {
        if (Copy.counts(copy.workflow, Copy.distanceOf(copy.reason), failure)) {
          found.add(copy);
        }
      }
    }
    return found;
  }
}
