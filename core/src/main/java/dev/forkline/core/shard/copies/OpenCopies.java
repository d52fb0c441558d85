package dev.forkline.core.shard.copies;

import dev.forkline.core.protocol.CopyMessage.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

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
  Stream<Copy> beside(Failure failure) {
    return Stream.of(failure.request(), Hashes.withAnyArgs(failure.request()))
        .flatMap(request -> Stream.iterate(newest.get(request), Objects::nonNull, it -> it.older))
        .filter(copy -> Copy.counts(copy.workflow, copy.reason.ordinal(), failure));
  }
}
