package dev.forkline.coordinator.catalog;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.codec.Formats;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.lint.NewerSyntax;
import java.util.Optional;
import java.util.stream.Stream;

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
    return definitionsIn(command.change())
        .map(NewerSyntax::in)
        .flatMap(Optional::stream)
        .findFirst()
        .map("This use of \"%s\""::formatted);
  }

  private static Stream<Json> definitionsIn(Change change) {
    return switch (change) {
      case Change.PutTool put -> Stream.of(put.source());
      case Change.PutRunbook put -> Stream.of(put.source());
      case Change.Define all ->
          Stream.<Change>concat(all.tools().stream(), all.runbooks().stream())
              .flatMap(NewerChanges::definitionsIn);
      default -> Stream.of();
    };
  }
}
