package dev.forkline.api.http;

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
   * @param unreadBytes with answers that they have not taken
   * @param openBytes with open requests, and again with long polls and event streams
   * @param treeBytes with the tree of one body
   * @param connectionBytes the heap by which the connections are bounded
   */
  public record Memory(long unreadBytes, long openBytes, long treeBytes, long connectionBytes) {
    private static final long HEAP = Runtime.getRuntime().maxMemory();

    public static final Memory DEFAULT = new Memory(HEAP / 8, HEAP / 6, HEAP / 2);

    public Memory(long unreadBytes, long openBytes, long treeBytes) {
      this(unreadBytes, openBytes, treeBytes, HEAP);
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
