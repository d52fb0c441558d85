package dev.forkline.cli.terminal;

/** Exit codes. {@code forkline --help} says what each means. */
public final class Exit {
  public static final int OK = 0;
  public static final int REFUSED = 1;
  public static final int USAGE = 2;
  public static final int WORKFLOW_FAILED = 3;
  public static final int NEEDS_PERSON = 4;
  public static final int UNAVAILABLE = 5;

  private Exit() {}
}
