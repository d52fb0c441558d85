package dev.forkline.faults.record;

/**
 * A time in which a tool's writes were certainly held.
 *
 * @param began when the hold had been answered
 * @param ended when its release was first asked for
 */
public record Hold(String tool, long began, long ended) implements Entry {
  public boolean covers(String id, long time) {
    return tool.equals(id) && began < time && time < ended;
  }
}
