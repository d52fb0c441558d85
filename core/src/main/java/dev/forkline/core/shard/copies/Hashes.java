package dev.forkline.core.shard.copies;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.term.RequestDigest;
import dev.forkline.runbook.Tool;
import java.util.Objects;
import java.util.regex.Pattern;

/** The short names by which attempts are compared. They are the same on every node. */
final class Hashes {
  private static final Pattern STATUS = Pattern.compile("HTTP \\d{3}");

  private Hashes() {}

  /** To its tool a request is the same under any workflow, step, round or name. */
  static long ofRequest(Tool tool, Version version) {
    return ofAnyRequest(version.workflow().namespace(), tool)
        | Integer.toUnsignedLong(version.args().hashCode());
  }

  /** For a request whose arguments are not known, which so matches all of its tool's. */
  static long ofAnyRequest(String namespace, Tool tool) {
    return (long) (31 * namespace.hashCode() + RequestDigest.underAnyName(tool).hashCode()) << 32;
  }

  static long withAnyArgs(long request) {
    return request >>> 32 << 32;
  }

  static int ofWorkflow(Version version) {
    return 31 * version.workflow().id().hashCode() + version.nonce().hashCode();
  }

  /** The kind of an outcome, with its HTTP status if it has one. */
  static int ofStatus(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Succeeded _, Outcome.NotSent _ -> 0;
      case Outcome.Rejected it -> Objects.hash(it.conflict() ? 1 : 2, statusIn(it.reason()));
      case Outcome.NotApplied it -> Objects.hash(3, statusIn(it.reason()));
      case Outcome.Unknown it -> Objects.hash(4, statusIn(it.reason()));
    };
  }

  static int ofWords(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Succeeded _, Outcome.NotSent _ -> 0;
      case Outcome.Rejected it -> it.reason().hashCode();
      case Outcome.NotApplied it -> it.reason().hashCode();
      case Outcome.Unknown it -> it.reason().hashCode();
    };
  }

  private static String statusIn(String reason) {
    var status = STATUS.matcher(reason);
    return status.find() ? status.group() : "";
  }
}
