package dev.forkline.bench.workload;

import org.jspecify.annotations.Nullable;

/**
 * A reply before it is padded. It is small, and any process can make the same bytes from it.
 *
 * @param fields a JSON object
 * @param rows decides the envelope's other rows
 */
public record ReplyBody(
    byte[] fields, int textStart, int textEnd, @Nullable Envelope envelope, long rows) {

  public byte[] bytes() {
    var bytes = new LogText(textStart, textEnd).addTo(fields);
    return envelope == null ? bytes : envelope.around(bytes, new Draw(rows));
  }
}
