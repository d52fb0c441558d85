package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.forkline.core.caching.Finding;
import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One gossip message.
 *
 * @param answers as JSON text, since a tool may send strings that are not valid Unicode, and one of
 *     those would make the codec refuse the whole message
 */
record News(
    byte[] answers,
    List<Lesson.Timed> times,
    @Since(Formats.SECOND) @Nullable List<Lesson.Hedged> hedges,
    @Since(Formats.SIXTH) @Nullable List<Lesson.Cached> caches,
    @Since(Formats.SIXTH) @Nullable List<Finding> findings) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final TypeReference<List<Lesson.Answered>> ANSWERS = new TypeReference<>() {};

  static byte[] encode(List<Lesson> lessons, List<Finding> findings, int format) {
    var answers = new ArrayList<Lesson.Answered>();
    var times = new ArrayList<Lesson.Timed>();
    var hedges = new ArrayList<Lesson.Hedged>();
    var caches = new ArrayList<Lesson.Cached>();
    for (Lesson lesson : lessons) {
      switch (lesson) {
        case Lesson.Answered answered -> answers.add(answered);
        case Lesson.Timed timed -> times.add(timed);
        case Lesson.Hedged hedged -> hedges.add(hedged);
        case Lesson.Cached cached -> caches.add(cached);
      }
    }
    try {
      return Codec.encode(
          new News(
              JSON.writeValueAsBytes(answers),
              times,
              hedges,
              format >= Formats.SIXTH ? caches : null,
              findings.isEmpty() ? null : findings));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  List<Lesson> lessons() {
    var lessons = new ArrayList<Lesson>(times);
    lessons.addAll(requireNonNullElse(hedges, List.of()));
    lessons.addAll(requireNonNullElse(caches, List.of()));
    try {
      lessons.addAll(JSON.readValue(answers, ANSWERS));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return lessons;
  }
}
