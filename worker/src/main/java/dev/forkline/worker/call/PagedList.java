package dev.forkline.worker.call;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import java.io.ByteArrayOutputStream;

/** The outputs of a read's pages, joined into one list without being parsed. */
final class PagedList {
  private final ByteArrayOutputStream items = new ByteArrayOutputStream(0);
  private int pages;

  /**
   * @throws IllegalArgumentException if it is no list, or the whole grows too large
   */
  void add(Json page) {
    pages++;
    byte[] text = page.bytes();
    if (text[0] != '[') {
      throw new IllegalArgumentException(
          "its output is not a list. Give the tool an output that picks one");
    }
    if (text.length > 2) {
      items.write(items.size() == 0 ? '[' : ',');
      items.write(text, 1, text.length - 2);
    }
    if (items.size() >= Limits.MAX_OUTPUT_BYTES) {
      throw new IllegalArgumentException(
          "the outputs together pass the limit of " + Limits.MAX_OUTPUT_BYTES + " bytes");
    }
  }

  int bytes() {
    return items.size();
  }

  int pages() {
    return pages;
  }

  /** Call it once, at the end. */
  Json whole() {
    if (items.size() == 0) {
      items.write('[');
    }
    items.write(']');
    return Json.trusted(items.toByteArray());
  }
}
