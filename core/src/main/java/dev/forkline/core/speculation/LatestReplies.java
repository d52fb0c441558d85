package dev.forkline.core.speculation;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.runbook.json.TreeSize;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What each call has lately returned, to a workflow of any runbook. The alerts of one incident ask
 * much the same within minutes. A reply stays until another takes its place. Thread-safe.
 */
final class LatestReplies {
  /** The name of a call that is not to be kept. */
  static final long NO_CALL = 0;

  private static final int PLACES = 8_192;

  /** As {@link TreeSize} measures it. With that, all take 20 MiB at most, and mostly a sixth. */
  private static final int MAX_SIZE = 256;

  /** {@code example} is the part of the reply that a facet reads. */
  record Seen(String namespace, long call, JsonNode example, long at) {}

  private final AtomicReferenceArray<@Nullable Seen> places = new AtomicReferenceArray<>(PLACES);

  private final BooleanSupplier keepsAny;

  LatestReplies(BooleanSupplier keepsAny) {
    this.keepsAny = keepsAny;
  }

  void note(Lesson.Answered lesson, long now) {
    JsonNode example = lesson.answer().example();
    if (keepsAny.getAsBoolean()
        && lesson.call() != NO_CALL
        && TreeSize.isWithin(example, MAX_SIZE)) {
      String namespace = lesson.question().topic().namespace();
      places.set(placeOf(lesson.call()), new Seen(namespace, lesson.call(), example, now));
    }
  }

  @Nullable Seen find(String namespace, long call) {
    Seen seen = places.get(placeOf(call));
    return seen != null && seen.call() == call && seen.namespace().equals(namespace) ? seen : null;
  }

  void forget(Predicate<String> namespaces) {
    for (int place = 0; place < PLACES; place++) {
      Seen seen = places.get(place);
      if (seen != null && namespaces.test(seen.namespace())) {
        places.compareAndSet(place, seen, null);
      }
    }
  }

  private static int placeOf(long call) {
    return Long.hashCode(call) & (PLACES - 1);
  }
}
