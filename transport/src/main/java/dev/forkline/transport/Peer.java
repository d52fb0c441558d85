package dev.forkline.transport;

/**
 * Who is at one end of a link.
 *
 * @param incarnation from {@link Incarnations#current}
 */
public record Peer(String id, Role role, String zone, String incarnation) {
  @Override
  public String toString() {
    return id;
  }
}
