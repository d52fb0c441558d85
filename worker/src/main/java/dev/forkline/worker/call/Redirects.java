package dev.forkline.worker.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.call.Links;
import dev.forkline.runbook.call.ToolRequest;
import dev.forkline.runbook.tool.Destination;
import java.net.URLDecoder;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which request follows a redirect.
 *
 * @param cancelledJob the id of the job that the request cancels, or null if it only reads
 * @param shunsCaches whether the request is early, and its tool may be behind a cache
 * @param namesItsJob for a job's submit, whether a target is that of one job
 */
record Redirects(
    @Nullable String cancelledJob, boolean shunsCaches, Predicate<String> namesItsJob) {
  static final Set<Integer> STATUSES = Set.of(301, 302, 303, 307, 308);

  /**
   * @throws IllegalArgumentException if none may
   */
  ToolRequest follow(ToolRequest request, int status, String location, Destination home) {
    ToolRequest there = Links.follow(request, Links.inHeader(location), home);
    // A cancel changes something, and tools answer it with the address of their list of jobs.
    if (cancelledJob != null && !(status >= 307 && isAsNarrow(there, request, cancelledJob))) {
      throw new IllegalArgumentException("a cancel follows only a 307 or 308 to the same job");
    }
    // Only a 303 says that the answer is ready. A GET in any other case would drop the arguments.
    return status == 303 && !there.method().equals("HEAD")
        ? new ToolRequest("GET", there.target(), there.headers(), new byte[0])
        : there;
  }

  /** The planner keeps early GETs out of caches, but cannot know that a POST will become one. */
  boolean mustAwaitItsTurn(ToolRequest request, int status) {
    return shunsCaches && status == 303 && request.method().equals("POST");
  }

  /** Whether it keeps each parameter, and the last segment, by which a request names a thing. */
  static boolean asksForTheSame(ToolRequest there, ToolRequest request) {
    return parameters(there).containsAll(parameters(request))
        && (segments(request).isEmpty() || segments(there).contains(segments(request).getLast()));
  }

  /** Whether it also keeps each segment that may hold the id, which a tool can spell in any way. */
  private static boolean isAsNarrow(ToolRequest there, ToolRequest request, String id) {
    boolean shown =
        segments(request).contains(id)
            || parameters(request).stream().anyMatch(it -> it.endsWith("=" + id));
    return asksForTheSame(there, request)
        && segments(there)
            .containsAll(
                segments(request).stream().filter(it -> !shown || it.contains(id)).toList());
  }

  private static List<String> segments(ToolRequest request) {
    return decoded(request.target().replaceFirst("\\?.*", ""), "/");
  }

  private static List<String> parameters(ToolRequest request) {
    return decoded(request.target().replaceFirst("[^?]*\\??", ""), "&");
  }

  private static List<String> decoded(String text, String separator) {
    return Stream.of(text.split(separator))
        .filter(part -> !part.isEmpty())
        .map(part -> URLDecoder.decode(part, UTF_8))
        .toList();
  }
}
