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

  private static Optional<String> newerPart(Command command, int format) {
    if (format == Formats.NEWEST) {
      return Optional.empty();
    }
    if (Codec.formatOf(Codec.encode(command)) > format) {
      return Optional.of("This change");
    }
    if (format >= Formats.FOURTH) {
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
