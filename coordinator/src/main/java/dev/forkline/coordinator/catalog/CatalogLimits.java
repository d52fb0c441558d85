package dev.forkline.coordinator.catalog;

/** Every coordinator holds the whole catalog in memory, so each part of it has a bound. */
public final class CatalogLimits {
  public static final int MAX_NAMESPACES = 1_000;
  public static final int MAX_TOKENS = 10_000;
  static final int MAX_SERVER_LIMITS = 10_000;

  /** Tools in a namespace, and runbooks too. */
  public static final int MAX_DEFINITIONS = 10_000;

  /** The sources of all namespaces together, with the older versions that are kept. */
  public static final long MAX_DEFINITION_BYTES = 128L << 20;

  /** Older versions of a runbook go first. A workflow has its own copy. */
  public static final int KEPT_VERSIONS = 20;

  public static final int KEPT_AUDIT_ENTRIES = 10_000;

  /** Past this count or this silence, the alert that was heard of longest ago is forgotten. */
  public static final int KEPT_ALERTS = 100_000;

  public static final long ALERT_MEMORY_MILLIS = 30L * 24 * 60 * 60 * 1000;

  private CatalogLimits() {}
}
