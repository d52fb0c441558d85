package dev.forkline.core.shard.copies;

import dev.forkline.core.protocol.Outcome;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.shard.term.RequestDigest;
import dev.forkline.runbook.tool.Tool;
import java.util.Objects;
import java.util.regex.Pattern;

/** The short names by which attempts are compared. They are the same on every node. */
final class Hashes {
  private static final Pattern STATUS = Pattern.compile("HTTP \\d{3}");
  private static final long MIXER = 0x9E3779B97F4A7C15L;

  private Hashes() {}

  /** To its tool a request is the same under any namespace, workflow, step, round or name. */
  static long ofRequest(Tool tool, Version version) {
    return ofAnyRequest(version.workflow().namespace(), tool)
        | Integer.toUnsignedLong(inAnyOrder(version.args().bytes()));
  }

  /**
   * Sums the pieces between braces and commas, which are the same whatever the order of an object's
   * keys. Other values that so look alike cost a failed read one more try.
   */
  private static int inAnyOrder(byte[] json) {
    long sum = 0;
    long piece = 0;
    for (byte each : json) {
      if (each == '{' || each == '}' || each == ',') {
        sum += mixed(piece);
        piece = 0;
      } else {
        piece = (piece + each) * MIXER;
      }
    }
    return Long.hashCode(sum + mixed(piece));
  }

  /** Without this, two values that changed places would give the same sum. */
  private static long mixed(long piece) {
    return (piece ^ piece >>> 32) * MIXER;
  }

  /**
   * For a request whose arguments are not known, which so matches all of its tool's. An address
   * means something else in each pool, and each namespace names its own pools.
   */
  static long ofAnyRequest(String namespace, Tool tool) {
    int network = tool.pool() == null ? 0 : namespace.hashCode();
    return (long) (31 * network + RequestDigest.underAnyName(tool).hashCode()) << 32;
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
