package dev.forkline.faults.record;

/** Ids of the form {@code wf-NUMBER}, with {@code :r1} once resumed. */
public final class WorkflowIds {
  static final int COHORT = 1024;
  private static final int GROUP = 32;
  private static final String PREFIX = "wf-";
  private static final String RESUMED = ":r1";

  private WorkflowIds() {}

  public static String of(int number) {
    return PREFIX + number;
  }

  public static int number(String id) {
    return Integer.parseInt(original(id).substring(PREFIX.length()));
  }

  /** The shared key of a workflow. No group spans two cohorts. */
  public static String group(int number) {
    return "group-" + number / GROUP;
  }

  public static String resumed(String id) {
    return id + RESUMED;
  }

  public static boolean isResumed(String id) {
    return id.endsWith(RESUMED);
  }

  public static String original(String id) {
    return id.replace(RESUMED, "");
  }
}
