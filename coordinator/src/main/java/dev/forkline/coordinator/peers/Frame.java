package dev.forkline.coordinator.peers;

import dev.forkline.coordinator.clock.ClusterClock;
import dev.forkline.coordinator.placement.Contact;
import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import dev.forkline.core.codec.Slice;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What travels on a link between coordinators. */
sealed interface Frame {
  /**
   * A link's first frame, repeated several times a second and whenever {@code leads} changes.
   *
   * @param cluster null until the sender has learned it
   * @param number orders one incarnation's beats, which may come over two links
   * @param leads the term of each group that the sender leads
   * @param metadataLeader its address, for a newcomer whose config names only other coordinators
   * @param fit whether it is ready and hears workers if any node does, and so can be given more to
   *     lead
   */
  record Beat(
      Contact contact,
      @Nullable String cluster,
      long number,
      ClusterClock.Reading clock,
      Map<Integer, Long> leads,
      @Nullable String metadataLeader,
      boolean fit)
      implements Frame {
    /** As much of it as this format holds. */
    Beat in(int format) {
      return new Beat(contact.in(format), cluster, number, clock, leads, metadataLeader, fit);
    }
  }

  record Message(String topic, Slice body) implements Frame {}

  /**
   * @param number names this try among all of its sender's incarnation, on any link
   * @param replaces the numbers of earlier tries of the same question, which must have no effect
   */
  record Ask(
      long id,
      String question,
      Slice body,
      @Since(Formats.THIRD) @Nullable Long number,
      @Since(Formats.THIRD) @Nullable List<Long> replaces)
      implements Frame {}

  record Answer(long id, Slice body) implements Frame {}

  record Failure(long id, String reason) implements Frame {}

  record GiveUp(long id) implements Frame {}

  /**
   * Asks the receiver to pass a frame on.
   *
   * @param needed whether the sender does not hear {@code to} over a link of their own
   */
  @Since(Formats.SECOND)
  record PassOn(String to, boolean needed, byte[] frame) implements Frame {}

  /** What a third coordinator has asked the sender to pass on. */
  @Since(Formats.SECOND)
  record PassedOn(String from, String zone, String incarnation, boolean needed, byte[] frame)
      implements Frame {}
}
