package dev.forkline.core.sharing;

import dev.forkline.core.state.CallId;
import java.util.Map;

/**
 * From one coordinator's {@link SharedReads} to another's.
 *
 * @param sender its latest milestone
 * @param sentAt on the sender's clock
 * @param receiversLife the process in whose time any call in the note is given
 */
public record ShareMail(Milestone sender, long sentAt, long receiversLife, Note note) {
  /** What the mail says. */
  public sealed interface Note {}

  /** To all: the sender has passed a milestone. */
  public record Advanced() implements Note {}

  /** To the keeper: tell me of a call that meets this, now or when there is one. */
  public record Sought(SharedQuery query, Requirement requirement, boolean wouldCall)
      implements Note {}

  /** From the keeper: no call meets it, and no other node is about to make one. */
  public record Cleared(SharedQuery query, Map<String, Milestone> heard) implements Note {}

  /** To the keeper: I was cleared, and make no call. */
  public record Declined(SharedQuery query) implements Note {}

  /** To the keeper: my call is open, still open, or answered. */
  public record Offered(SharedQuery query, SharedCall call) implements Note {}

  /** To the keeper: my call will bring no reply. */
  public record Withdrawn(SharedQuery query, CallId call) implements Note {}

  /** To the keeper: no read at this node waits for that call. From its owner: may I stop it? */
  public record Unwanted(SharedQuery query, CallId call) implements Note {}

  /** From the keeper: what an owner has {@link Offered}. */
  public record Relayed(SharedQuery query, SharedCall call) implements Note {}

  /** From the keeper: that call was withdrawn or is unwanted, or its owner has fallen silent. */
  public record Voided(SharedQuery query, CallId call) implements Note {}
}
