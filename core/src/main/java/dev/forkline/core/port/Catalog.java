package dev.forkline.core.port;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.state.PoolId;
import dev.forkline.core.state.Program;
import dev.forkline.core.state.Restore;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This node's copy of the definitions and the operator's controls. */
public interface Catalog {
  /** The {@link #edition} of a catalog that does not count its changes. */
  long NO_EDITION = -1;

  /** While this stays the same, so does every definition. Ask it before those that are kept. */
  default long edition() {
    return NO_EDITION;
  }

  /** The current version of a runbook, with its tools. */
  @Nullable Program program(String namespace, String runbook);

  /** A runbook's program with this digest, for a store that has lost it; null if none is known. */
  default @Nullable Program findProgram(String namespace, String runbook, String digest) {
    Program current = program(namespace, runbook);
    return current != null && current.digest().equals(digest) ? current : null;
  }

  /** The same with its number, both as of one moment. By default it is the first. */
  default RunbookVersion.@Nullable Fit latestVersion(String namespace, String runbook) {
    Program program = program(namespace, runbook);
    return program == null ? null : new RunbookVersion.Fit(1, program);
  }

  /** A version other than the latest. By default none is kept. */
  default RunbookVersion olderVersion(String namespace, String runbook, int number) {
    return new RunbookVersion.Unfit("is not kept.");
  }

  /** The current definition of a tool. */
  @Nullable Tool tool(String namespace, String name);

  /**
   * The definition of a tool that stood beside a version of a runbook last, or null if that is no
   * longer known. {@code source} is the digest of that version. By default it is the current one.
   */
  default @Nullable Tool toolBeside(String namespace, String runbook, String source, String tool) {
    return tool(namespace, tool);
  }

  /**
   * The shortest {@code deadline} of the runbooks that call this tool, or the largest long. A
   * version that has been replaced counts for as long as its workflows can run.
   */
  default long shortestDeadlineMillis(String namespace, String tool) {
    return Long.MAX_VALUE;
  }

  /** The same for all of a namespace's tools at a server. */
  default long shortestDeadlineAt(String namespace, String server) {
    return Long.MAX_VALUE;
  }

  /** Whether one of those runbooks has a deadline, and writes to that server. */
  default boolean hasWriteWithDeadlineAt(String namespace, String server) {
    return false;
  }

  /** The shortest for all the tools, in any namespace, of a server that has a declared limit. */
  default long shortestDeadlineAt(String server) {
    return Long.MAX_VALUE;
  }

  /**
   * Every kept version of the runbooks that call this tool, since a workflow stays with its own.
   */
  default List<Json> callers(String namespace, String tool) {
    return List.of();
  }

  /** False while this copy may lack a change that has been answered. Ask it first. */
  default boolean isCurrent() {
    return true;
  }

  /** False while the namespace is being deleted, or may be for all this copy knows, and after. */
  default boolean takesWorkflows(String namespace) {
    return true;
  }

  /** Whether the tool's hosts are allowed. A call needs no look, as the node checks each order. */
  default boolean mayCall(String namespace, Tool tool) {
    return true;
  }

  /** The {@link PoolId#holderOf holder} of a pool's present token, or null if it has none. */
  default @Nullable String holderOf(PoolId pool) {
    return null;
  }

  /** The same for the pool that calls a tool. A reply counts only while this stays the same. */
  default @Nullable String holderFor(String namespace, Tool tool) {
    PoolId pool = PoolId.of(namespace, tool);
    return pool == null ? null : holderOf(pool);
  }

  /** The calls that may be open at once, by host and port, where an operator has said so. */
  default Map<String, Integer> serverLimits() {
    return Map.of();
  }

  /** Whether an operator holds this write. */
  boolean holds(String namespace, String runbook, String tool);

  /**
   * Whether no write may be released for now, as when this copy may lack a hold that has been
   * answered. Ask it before {@link #holds}, whose answer is then at least as recent.
   */
  default boolean pausesWrites() {
    return false;
  }

  /** The newest of the {@link Formats} that every node of the cluster reads. It only rises. */
  default int format() {
    return Formats.NEWEST;
  }

  /** False if no shared key of this cluster can be one that release 0.1 has spelt. */
  default boolean mayHaveOlderKeys() {
    return false;
  }

  /** Null unless the cluster was founded from a backup. It never changes. */
  default @Nullable Restore restore() {
    return null;
  }

  /** Whether the hold that a restore has set is yet to be released. */
  default boolean isHeldByRestore() {
    return false;
  }

  /** The strictest of the settings for the cluster, the namespace, the runbook and the tool. */
  Guessing guessing(String namespace, String runbook, String tool);

  /**
   * An operator's word on guessing.
   *
   * @param budget wasted calls for each confirmed call; null for the default
   * @param unlimited switches the guard off, to show what it prevents. On tools with room for
   *     anything it made the median wait 1.71 times shorter, against 1.64 with the guard. It is off
   *     because it makes 2.9 times the calls, and six times once guesses go bad. Turn it on only
   *     for a benchmark. See journal/throttle.md.
   */
  record Guessing(boolean enabled, @Nullable Double budget, boolean unlimited) {
    public static final Guessing DEFAULT = new Guessing(true, null, false);

    /** The calls that any one tool may have wasted for each confirmed one. */
    public static final double DEFAULT_BUDGET = 1.5;
  }
}
