package dev.forkline.core.guard.servers;

import dev.forkline.core.guard.servers.ServerMail.Copies;
import dev.forkline.core.guard.servers.ServerMail.Finding;
import dev.forkline.core.guard.servers.ServerMail.GuessNews;
import dev.forkline.core.guard.servers.ServerMail.Rejection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A gate's side of {@link GuessedRequests}. It tells which requests this node guesses, and asks
 * whether its rejected reads have met another's.
 */
final class CopyInquiries {
  /** Open guesses are told of again so often, since mail can be lost and ledgers move. */
  private static final long REPEAT_MILLIS = ReportInterval.SILENT_MILLIS / 3;

  /** By then every node has told of the guesses that it had sent. */
  private static final long NEWS_MILLIS = 3 * ReportInterval.BUSY_MILLIS / 2;

  private final Set<ServerCall> open = new LinkedHashSet<>(0);
  private final Set<ServerCall> untold = new LinkedHashSet<>(0);
  private final Map<Long, ServerCall> asking = new LinkedHashMap<>(0);
  private long followed;
  private long repeatAt;

  void follow(ServerCall read, int request) {
    read.number = ++followed;
    read.request = request;
    if (read.guess) {
      open.add(read);
      untold.add(read);
    }
  }

  void ended(ServerCall call, boolean rejected, long now) {
    if (open.remove(call)) {
      untold.add(call);
    }
    if (rejected && call.number > 0) {
      call.rejected = true;
      call.rejectedAt = now;
      call.copy = GuessedCopy.ASKING;
      asking.put(call.number, call);
    }
  }

  boolean isAsking() {
    return !asking.isEmpty();
  }

  @Nullable Copies take(long now) {
    if (now >= repeatAt) {
      repeatAt = now + REPEAT_MILLIS;
      untold.addAll(open);
    }
    List<GuessNews> guesses =
        untold.stream()
            .map(it -> new GuessNews(it.number, it.request, open.contains(it), it.rejected))
            .toList();
    untold.clear();
    asking.values().removeIf(call -> call.copy(now) != GuessedCopy.ASKING);
    List<Rejection> rejections =
        asking.values().stream()
            .filter(call -> now - call.rejectedAt >= NEWS_MILLIS)
            .map(call -> new Rejection(call.number, call.request, now - call.sentAt))
            .toList();
    return guesses.isEmpty() && rejections.isEmpty() ? null : new Copies(guesses, rejections);
  }

  void hear(Finding finding) {
    ServerCall call = asking.remove(finding.number());
    if (call != null) {
      call.copy = finding.metAGuess() ? GuessedCopy.POSSIBLE : GuessedCopy.NONE;
    }
  }
}
