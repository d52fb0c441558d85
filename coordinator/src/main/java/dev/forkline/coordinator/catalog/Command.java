package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the catalog's log. It is safe to append twice.
 *
 * @param id tells a retry from a second request for the same change
 * @param by the name of the token or the person that asked
 * @param byTenant whether that is a namespace's token; null until the metadata leader has looked,
 *     and in the first format
 * @param rules the format by whose rules every replica applies it; null for those of the first two
 * @param expectedHold the time of the hold that the sender saw, or 0 for none; null if any will do
 * @param grant the {@link Grant#tokenName} under which a person asks
 */
public record Command(
    String id,
    String by,
    long at,
    Change change,
    @Since(Formats.SECOND) @Nullable Boolean byTenant,
    @Since(Formats.THIRD) @Nullable Integer rules,
    @Since(Formats.THIRD) @Nullable Long expectedHold,
    @Since(Formats.SIXTH) @Nullable String grant) {
  public Command(String id, String by, long at, Change change) {
    this(id, by, at, change, null, null, null, null);
  }

  /** A command with a new id. */
  public static Command of(String by, long at, Change change) {
    return new Command(UUID.randomUUID().toString(), by, at, change);
  }

  /**
   * A note under this command's id. A command that changed nothing is not remembered, so without
   * the note a late copy of it could undo a later change. After one that did, the note is a repeat.
   */
  public Command receipt(@Nullable String namespace) {
    var note = new Change.Note(namespace, "repeated a request that changed nothing");
    return new Command(id, by, at, note, null, rules, null, grant);
  }

  /**
   * The id of the note that a try of this command was refused. It is not the command's own, under
   * which a further try would pass for the repeat of one that was made.
   */
  public static String refusalOf(String id) {
    return id + "/refused";
  }

  public Command dated(long now) {
    return new Command(id, by, now, change, byTenant, rules, expectedHold, grant);
  }

  public Command expecting(@Nullable Long hold) {
    return new Command(id, by, at, change, byTenant, rules, hold, grant);
  }

  /** The same, asked for with this token or grant, and dated no earlier than that. */
  public Command under(Token credential) {
    String name = credential.name();
    // The clock of the node that made it may be a little ahead of this one's.
    return new Command(
        id,
        by,
        Math.max(at, credential.at()),
        change,
        byTenant,
        rules,
        expectedHold,
        name.equals(by) ? null : name);
  }

  /** The name of the token or grant that it was asked for with. */
  String credential() {
    return grant == null ? by : grant;
  }

  /** The same, by the newest rules that every replica of a cluster of this format knows. */
  public Command in(int format) {
    return format < Formats.THIRD
        ? this
        : new Command(
            id, by, at, change, byTenant, Math.min(format, Formats.SIXTH), expectedHold, grant);
  }

  boolean follows(int format) {
    return rules != null && rules >= format;
  }
}
