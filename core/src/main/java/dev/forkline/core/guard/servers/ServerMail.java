package dev.forkline.core.guard.servers;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one node has to tell another about servers. It may be lost or late. */
@Since(Formats.SECOND)
public record ServerMail(List<Report> reports, List<View> views) {
  /**
   * From a gate to the ledger.
   *
   * @param guesses how many of the gate's open calls are speculative, or overdue beside one that is
   * @param answered the highest load at which one of its calls has been answered
   * @param memory the gate's last view, if the ledger may be a new one
   * @param early its open early reads that are not among those, since no write waits for them
   */
  @Since(Formats.SECOND)
  public record Report(
      String server,
      int guesses,
      boolean writeWaits,
      int answered,
      Map<String, Calls> paths,
      @Nullable View memory,
      @Since(Formats.FIFTH) @Nullable Census census,
      @Since(Formats.SIXTH) @Nullable Integer early,
      @Since(Formats.SIXTH) @Nullable Queued queued) {}

  /** How many {@link QueuedEarlyReads} there are, and how many of those are overdue. */
  @Since(Formats.SIXTH)
  public record Queued(int reads, int overdue) {
    static final Queued NONE = new Queued(0, 0);

    Queued plus(Queued more) {
      return new Queued(reads + more.reads, overdue + more.overdue);
    }
  }

  /**
   * The calls that have been answered since a gate's last report.
   *
   * @param at the gate's clock
   * @param open how many of them were open at each tick of the ledger's clock, from the first on
   */
  @Since(Formats.FIFTH)
  public record Census(long at, long firstTick, List<Integer> open) {}

  /** The calls that a gate has open at one path, and what it has seen there since it last said. */
  @Since(Formats.SECOND)
  public record Calls(
      int open,
      int ended,
      List<Load> sent,
      List<Load> failed,
      List<Load> overdue,
      List<Timed> timed,
      int answeredLate,
      @Since(Formats.FIFTH) @Nullable Long guessedAgoMillis) {}

  /** How many calls the cluster had open as one was sent, that one included. */
  @Since(Formats.SECOND)
  public record Load(int path, int server) {}

  /** How long a call took, or had taken when it became overdue. */
  @Since(Formats.SECOND)
  public record Timed(Load load, long millis, boolean answered) {}

  /**
   * The ledger's answer to a report.
   *
   * @param nodes how many are calling the server
   * @param elsewhere the calls that the others have open
   * @param guessesElsewhere how many of those are speculative
   * @param easing whether windows are lowered for the moment
   * @param answered the highest load at which a call has been answered, as counted at its send
   * @param proved the {@link ProvedLoad}
   * @param askedAt the time of the report's {@link Census}
   * @param guessedAgoMillis the age of the {@link LatestGuess} of any node
   * @param earlyElsewhere the sum of the others' {@link Report#early}
   * @param queuedElsewhere the sum of the others' {@link Report#queued}
   */
  @Since(Formats.SECOND)
  public record View(
      String server,
      long at,
      int nodes,
      int elsewhere,
      int guessesElsewhere,
      boolean writeWaitsElsewhere,
      boolean easing,
      int answered,
      Capacity capacity,
      Map<String, PathView> paths,
      @Since(Formats.FIFTH) @Nullable Integer proved,
      @Since(Formats.FIFTH) @Nullable Long askedAt,
      @Since(Formats.FIFTH) @Nullable Long guessedAgoMillis,
      @Since(Formats.SIXTH) @Nullable Integer earlyElsewhere,
      @Since(Formats.SIXTH) @Nullable Queued queuedElsewhere) {
    Queued queuedOfOthers() {
      return queuedElsewhere == null ? Queued.NONE : queuedElsewhere;
    }

    /** The early reads that the others have open, beside their guesses. */
    int earlyOfOthers() {
      return earlyElsewhere == null ? 0 : earlyElsewhere;
    }

    /** The highest load at which the server seems to have answered. */
    int shown() {
      return proved == null ? answered : Math.max(answered, proved);
    }

    View withNothingAnswered() {
      return new View(
          server,
          at,
          nodes,
          elsewhere,
          guessesElsewhere,
          writeWaitsElsewhere,
          easing,
          0,
          capacity,
          paths,
          proved,
          askedAt,
          guessedAgoMillis,
          earlyElsewhere,
          queuedElsewhere);
    }
  }

  /**
   * The same for one path.
   *
   * @param overdueMillis when a call stops being waited for; 0 if that is not known yet
   * @param own what it can take of its own calls
   * @param server what the whole server can take, as far as that concerns this path
   */
  @Since(Formats.SECOND)
  public record PathView(
      int elsewhere,
      long overdueMillis,
      Capacity own,
      Capacity server,
      @Since(Formats.FIFTH) @Nullable Long guessedAgoMillis) {}
}
