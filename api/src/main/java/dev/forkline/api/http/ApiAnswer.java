package dev.forkline.api.http;

import io.vertx.core.buffer.Buffer;

/** What a handler answers. */
public sealed interface ApiAnswer {
  ApiAnswer NO_CONTENT = new Empty();

  /** A record or a map, which {@link ApiJson} turns into JSON. */
  record Document(int status, Object view) implements ApiAnswer {}

  /** A document that is already text. */
  record Rendered(int status, Buffer json) implements ApiAnswer {}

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
