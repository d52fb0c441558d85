package dev.forkline.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.forkline.runbook.Json;
import io.netty.buffer.ByteBuf;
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
 * The text of an answer. Each value is written once, straight into its place, or only referred to
 * if it is large. It has a gap for each stand-in, which is filled only when the client has taken
 * all before it.
 */
final class AnswerText extends ByteArrayOutputStream {
  private static final int MAX_COPIED_BYTES = 32 << 10;

  /** Some text, and the stand-in that follows it unless it is the last. */
  record Stretch(Buffer text, @Nullable Json gap) {}

  private record Splice(int at, Json value) {}

  private final Deque<Stretch> stretches = new ArrayDeque<>();
  private final List<ByteBuf> parts = new ArrayList<>();

  /** Those that belong in what has been written since the last part. */
  private final List<Splice> splices = new ArrayList<>();

  private int splicedBytes;

  AnswerText() {
    super(1024);
  }

  AnswerText append(String text) {
    writeBytes(text.getBytes(UTF_8));
    return this;
  }

  void splice(Json value) {
    if (value.standIn() != null) {
      stretches.add(new Stretch(takeText(), value));
    } else if (value.size() <= MAX_COPIED_BYTES) {
      splices.add(new Splice(count, value));
      splicedBytes = Math.addExact(splicedBytes, value.size());
    } else {
      endPart();
      parts.add(Unpooled.wrappedBuffer(value.bytes()));
    }
  }

  /** Ends it. */
  Deque<Stretch> stretches() {
    stretches.add(new Stretch(takeText(), null));
    return stretches;
  }

  private void endPart() {
    byte[] part = new byte[Math.addExact(count, splicedBytes)];
    int from = 0;
    int to = 0;
    for (Splice splice : splices) {
      System.arraycopy(buf, from, part, to, splice.at() - from);
      to += splice.at() - from;
      from = splice.at();
      splice.value().copyTo(part, to);
      to += splice.value().size();
    }
    System.arraycopy(buf, from, part, to, count - from);
    parts.add(Unpooled.wrappedBuffer(part));
    splices.clear();
    splicedBytes = 0;
    reset();
  }

  private Buffer takeText() {
    endPart();
    Buffer text = BufferInternal.buffer(Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new)));
    parts.clear();
    return text;
  }

  static Buffer wrap(byte[] text) {
    return BufferInternal.buffer(Unpooled.wrappedBuffer(text));
  }
}
