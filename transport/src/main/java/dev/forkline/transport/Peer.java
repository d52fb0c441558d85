package dev.forkline.transport;

import dev.forkline.core.codec.Formats;

/**
 * Who is at one end of a link.
 *
 * @param incarnation from {@link Incarnations#current}
 * @param format the newest of the {@link Formats} that it reads
 */
public record Peer(String id, Role role, String zone, String incarnation, int format) {
  /** A node of this release. */
  public Peer(String id, Role role, String zone, String incarnation) {
    this(id, role, zone, incarnation, Formats.NEWEST);
  }

  @Override
  public String toString() {
    return id;
  }
}
