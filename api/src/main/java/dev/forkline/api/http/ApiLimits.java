package dev.forkline.api.http;

import dev.forkline.coordinator.memory.MemoryPlan;
import dev.forkline.coordinator.memory.MemoryPlan.Budget;
import dev.forkline.core.room.MemoryShare;
import dev.forkline.runbook.Limits;
import java.time.Duration;

/** The sizes, counts and times past which the API refuses a client. */
public final class ApiLimits {
  /** The body of a route that states no limit of its own. */
  public static final int MAX_SMALL_BODY_BYTES = 1 << 20;

  /** Leaves room for the largest input, output or document, with its indentation. */
  public static final int MAX_LARGE_BODY_BYTES = Limits.MAX_FILE_BYTES;

  public static final int MAX_HEADER_BYTES = 32 << 10;
  public static final int MAX_URL_BYTES = 8 << 10;
  public static final int MAX_STREAMS_PER_CONNECTION = 100_000;
  public static final int MAX_COMMENT_CHARS = 4_096;
  public static final int DEFAULT_PAGE_ITEMS = 100;
  public static final int MAX_PAGE_ITEMS = 1_000;
  public static final long MAX_WAIT_MILLIS = 10 * 60_000;

  private ApiLimits() {}

  /**
   * How much of the heap clients may fill.
   *
   * @param unread with answers that they have not taken
   * @param open with open requests
   * @param waiting with long polls and event streams
   * @param treeBytes with the tree of one body
   */
  public record Memory(
      MemoryShare unread,
      MemoryShare open,
      MemoryShare waiting,
      MemoryShare bodies,
      MemoryShare connections,
      long treeBytes) {
    public static final Memory DEFAULT = in(MemoryPlan.OF_PROCESS);

    private static Memory in(MemoryPlan plan) {
      return new Memory(
          plan.share(Budget.UNREAD_ANSWERS),
          plan.share(Budget.OPEN_REQUESTS),
          plan.share(Budget.WAITING_REQUESTS),
          plan.share(Budget.REQUEST_BODIES),
          plan.share(Budget.CONNECTIONS),
          plan.mostForOneTree());
    }

    /** With fixed sizes. {@code openBytes} holds for waiting requests too. */
    public Memory(long unreadBytes, long openBytes, long treeBytes) {
      this(unreadBytes, openBytes, treeBytes, DEFAULT.connections.limitBytes());
    }

    public Memory(long unreadBytes, long openBytes, long treeBytes, long connectionBytes) {
      this(
          MemoryShare.fixed(unreadBytes),
          MemoryShare.fixed(openBytes),
          MemoryShare.fixed(openBytes),
          DEFAULT.bodies,
          MemoryShare.fixed(connectionBytes),
          treeBytes);
    }
  }

  /**
   * How long a client may take.
   *
   * @param firstHeaders from connecting to the end of the first request's headers
   * @param body from a request's headers to the end of its body
   * @param idle from one answer to the next request's headers, which includes reading that answer
   * @param drain from when the node begins to stop, to the end of a long poll that is open
   */
  public record Patience(Duration firstHeaders, Duration body, Duration idle, Duration drain) {
    public static final Patience DEFAULT =
        new Patience(
            Duration.ofSeconds(30),
            Duration.ofSeconds(30),
            Duration.ofMinutes(5),
            Duration.ofSeconds(20));
  }
}
