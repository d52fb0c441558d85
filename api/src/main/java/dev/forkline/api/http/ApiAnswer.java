package dev.forkline.api.http;

import static java.util.Objects.requireNonNull;

import io.vertx.core.buffer.Buffer;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** What a handler answers. */
public sealed interface ApiAnswer {
  ApiAnswer NO_CONTENT = new Empty();

  /** A record or a map, which {@link ApiJson} turns into JSON. */
  record Document(int status, Object view) implements ApiAnswer {}

  /** A document that is already text. */
  record Rendered(int status, int bytes, AtomicReference<@Nullable Buffer> json)
      implements ApiAnswer {
    Rendered(int status, Buffer json) {
      this(status, json.length(), new AtomicReference<@Nullable Buffer>(json));
    }

    /** The futures of a long wait are old, and the collector would copy all that they reach. */
    Buffer take() {
      return requireNonNull(json.getAndSet(null));
    }
  }

  /** A 200 that is not JSON. */
  record Content(String type, byte[] bytes) implements ApiAnswer {}

  /** A 204, or the end of an answer that was streamed. */
  record Empty() implements ApiAnswer {}

  static ApiAnswer ok(Object view) {
    return new Document(200, view);
  }

  static ApiAnswer put(boolean created, Object view) {
    return new Document(created ? 201 : 200, view);
  }
}
