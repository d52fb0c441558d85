package dev.forkline.coordinator.catalog;

/** Every coordinator holds the names on its heap and the rest on its disk, so each has a bound. */
public final class CatalogLimits {
  public static final int MAX_NAMESPACES = 100_000;
  public static final int MAX_DELETED_NAMESPACES = 250_000;
  public static final int MAX_TOKENS = 200_000;
  static final int MAX_NAMESPACE_TOKENS = MAX_TOKENS * 4 / 5;
  static final int MAX_SERVER_LIMITS = 10_000;

  /** Tools in a namespace, and runbooks too. */
  public static final int MAX_DEFINITIONS = 10_000;

  /** Of each kind in a namespace. An alert may be tried against every route. */
  public static final int MAX_TRIGGERS = 1_000;

  /** The sources of one namespace, with the older versions that are kept. It is opened whole. */
  public static final long MAX_NAMESPACE_BYTES = 128L << 20;

  /** Those of all namespaces, which a snapshot and a backup hold. */
  public static final long MAX_DEFINITION_BYTES = 1L << 30;

  /** Older versions of a runbook go first. A workflow has its own copy. */
  public static final int KEPT_VERSIONS = 20;

  /**
   * Of one namespace. Past either bound the version that was retired first is forgotten, and its
   * workflows make the requests with which they began.
   */
  static final int KEPT_RETIRED_VERSIONS = 10_000;

  static final long KEPT_FORMER_TOOL_BYTES = 16L << 20;

  public static final int KEPT_AUDIT_ENTRIES = 10_000;

  /** The trail grows to this size, sooner than give up another namespace's entry under this age. */
  static final int MAX_AUDIT_ENTRIES = 50_000;

  static final long AUDIT_MEMORY_MILLIS = 30L * 24 * 60 * 60 * 1000;

  /** Past this count or this silence, the alert that was heard of longest ago is forgotten. */
  public static final int KEPT_ALERTS = 100_000;

  public static final long ALERT_MEMORY_MILLIS = 30L * 24 * 60 * 60 * 1000;

  private CatalogLimits() {}
}
