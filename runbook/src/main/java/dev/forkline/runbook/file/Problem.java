package dev.forkline.runbook.file;

import org.jspecify.annotations.Nullable;

/**
 * A mistake and its place in a file.
 *
 * @param pointer its place in the document, as a JSON pointer
 * @param step the id of the step that it is in, if any
 */
public record Problem(
    String file, int line, String pointer, @Nullable String step, String cause, String fix) {
  /** One line for a person, in the form that editors follow. */
  @Override
  public String toString() {
    String where = step == null ? "" : "step \"" + step + "\": ";
    return (file + ":" + line + ": " + where + cause + " " + fix).strip();
  }
}
