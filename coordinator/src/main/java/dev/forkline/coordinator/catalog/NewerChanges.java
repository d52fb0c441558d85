package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.NewerSyntax;
import java.util.Optional;

/**
 * The changes that a cluster of an older format cannot take, since an older node would meet them.
 */
public final class NewerChanges {
  private NewerChanges() {}

  public static Optional<Verdict> refusal(Command command, int format) {
    return newerPart(command, format)
        .map(part -> new Verdict.Refused(Verdict.Cause.UNAVAILABLE, Formats.needsUpgrade(part)));
  }

  /** Refuses a catalog that is larger than a node of the first format would let it become. */
  public static Optional<Verdict> refusal(CatalogState after) {
    boolean fits =
        after.namespaces().size() <= 1_000
            && after.tokens().size() <= 10_000
            && after.volumes().bytes() <= 128L << 20;
    return fits
        ? Optional.empty()
        : Optional.of(
            new Verdict.Refused(
                Verdict.Cause.UNAVAILABLE,
                Formats.needsUpgrade(
                    "A catalog of over 1,000 namespaces, 10,000 tokens or 128 MiB")));
  }

  private static Optional<String> newerPart(Command command, int format) {
    if (format == Formats.NEWEST) {
      return Optional.empty();
    }
    byte[] encoded = Codec.encode(command);
    if (Codec.formatOf(encoded) > format) {
      return Optional.of("This change");
    } else if (!Codec.suitsOlderParsers(encoded)) {
      return Optional.of("A change with so many names that are alike");
    } else if (format >= Formats.SECOND) {
      return Optional.empty(); // No syntax is newer than that.
    }
    return switch (command.change()) {
      case Change.PutTool put -> newerPart(put.source());
      case Change.PutRunbook put -> newerPart(put.source());
      default -> Optional.empty();
    };
  }

  private static Optional<String> newerPart(Json definition) {
    return NewerSyntax.in(definition).map("This use of \"%s\""::formatted);
  }
}
