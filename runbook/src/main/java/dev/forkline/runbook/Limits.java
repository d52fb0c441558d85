package dev.forkline.runbook;

/** Every size, count and depth past which Forkline refuses its input. */
public final class Limits {
  private static final int KIB = 1024;
  private static final int MIB = 1024 * KIB;

  /** One step's output, or a workflow's. */
  public static final int MAX_OUTPUT_BYTES = 4 * MIB;

  /** A reply of which the tool's {@code output} keeps a part, once it is decompressed. */
  public static final int MAX_REPLY_BYTES = 32 * MIB;

  /** A workflow's input. */
  public static final int MAX_INPUT_BYTES = 2 * MIB;

  /** One call's arguments. */
  public static final int MAX_ARGS_BYTES = 4 * MIB;

  /** The arguments of all the items of one {@code for_each}, together. */
  public static final int MAX_FOR_EACH_BYTES = 8 * MIB;

  /** One tool or runbook as JSON, with its aliases expanded. */
  public static final int MAX_DOCUMENT_BYTES = 4 * MIB;

  /** A runbook and all of its tools together, which are logged as one record. */
  public static final int MAX_PROGRAM_BYTES = 16 * MIB;

  public static final int MAX_FILE_BYTES = 16 * MIB;
  public static final int MAX_DOCUMENTS_PER_FILE = 10_000;
  public static final int MAX_DOCUMENTS_PER_APPLY = 20_000;
  public static final int MAX_JSON_DEPTH = 200;

  public static final int MAX_ROUTE_MATCHERS = 100;
  public static final int MAX_MATCHER_CHARS = 4 * KIB;

  /** The instructions of all of a route's regular expressions, which an alert may run through. */
  public static final int MAX_ROUTE_REGEX_SIZE = 5_000;

  /** With its blocks written out. */
  public static final int MAX_STEPS = 2_000;

  /** The includes and rounds of one runbook, counted like its steps. */
  public static final int MAX_BLOCKS = 10_000;

  /** Runbooks in a chain of which each includes the next. */
  public static final int MAX_INCLUDE_DEPTH = 32;

  public static final int MAX_FOR_EACH_ITEMS = 1_000;
  public static final int MAX_WRITES_AT_ONCE = 100;
  public static final int MAX_SIGNALS = 100;

  /** The groups that one approval names. */
  public static final int MAX_APPROVERS = 20;

  /** Of the signals that one workflow keeps ahead of their steps. */
  public static final int MAX_EARLY_SIGNAL_BYTES = 8 * MIB;

  public static final int MAX_LISTS_WITH_UNDO = 32;
  public static final int MAX_PAGES = 1_000;
  public static final int MAX_SHARED_KEY_CHARS = 4 * KIB;
  public static final int MAX_LOCK_KEY_CHARS = KIB;
  public static final int MAX_MESSAGE_CHARS = 64 * KIB;

  /** A body that a tool's template makes. */
  public static final int MAX_REQUEST_BODY_BYTES = 8 * MIB;

  /** Mistakes reported at once. */
  public static final int MAX_PROBLEMS = 500;

  /** A request's path and query together, and each of its headers. */
  public static final int MAX_REQUEST_LINE_CHARS = 64 * KIB;

  public static final int MAX_EXPRESSION_CHARS = 16 * KIB;
  public static final int MAX_EXPRESSION_DEPTH = 100;
  public static final int MAX_REGEX_CHARS = 2_000;

  /** Turns of all the loops ({@code map}, {@code filter}, ...) in one evaluation. */
  public static final int MAX_EXPRESSION_ITERATIONS = 100_000;

  /** Characters and elements that one evaluation of a step's expressions may handle. */
  public static final long MAX_EXPRESSION_COST = 64L * MIB;

  /** Ten years, so that no sum of a time and a duration overflows. */
  public static final long MAX_DURATION_MILLIS = 3_650L * 24 * 60 * 60 * 1000;

  private Limits() {}
}
