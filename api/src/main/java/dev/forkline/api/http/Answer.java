package dev.forkline.api.http;

import io.vertx.core.buffer.Buffer;

/** What a handler answers. */
public sealed interface Answer {
  Answer NO_CONTENT = new Empty();

  /** A record or a map, which {@link Wire} turns into JSON. */
  record Document(int status, Object view) implements Answer {}

  /** A document that is already text. */
  record Rendered(int status, Buffer json) implements Answer {}

  /** A 200 that is not JSON. */
  record Content(String type, byte[] bytes) implements Answer {}

  /** A 204, or the end of an answer that was streamed. */
  record Empty() implements Answer {}

  static Answer ok(Object view) {
    return new Document(200, view);
  }

  static Answer put(boolean created, Object view) {
    return new Document(created ? 201 : 200, view);
  }
}
