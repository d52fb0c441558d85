package dev.forkline.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.Json;
import io.netty.buffer.Unpooled;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.internal.buffer.BufferInternal;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The text of an answer. It refers to large values instead of copying them, and has a gap for each
 * stand-in, which is filled only when the client has taken all before it.
 */
final class AnswerText extends ByteArrayOutputStream {
  private static final int MAX_COPIED_BYTES = 4096;

  /** Some text, and the stand-in that follows it unless it is the last. */
  record Stretch(Buffer text, @Nullable Json gap) {}

  private final Deque<Stretch> stretches = new ArrayDeque<>();
  private final List<byte[]> parts = new ArrayList<>();

  AnswerText() {
    super(512);
  }

  AnswerText append(String text) {
    writeBytes(text.getBytes(UTF_8));
    return this;
  }

  void splice(Json value) {
    if (value.standIn() != null) {
      stretches.add(new Stretch(takeText(), value));
    } else if (value.size() <= MAX_COPIED_BYTES) {
      writeBytes(value.bytes());
    } else {
      parts.add(toByteArray());
      parts.add(value.bytes());
      reset();
    }
  }

  /** Ends it. */
  Deque<Stretch> stretches() {
    stretches.add(new Stretch(takeText(), null));
    return stretches;
  }

  private Buffer takeText() {
    parts.add(toByteArray());
    reset();
    Buffer text = wrap(parts.toArray(byte[][]::new));
    parts.clear();
    return text;
  }

  static Buffer wrap(byte[]... parts) {
    return BufferInternal.buffer(Unpooled.wrappedBuffer(parts));
  }
}
