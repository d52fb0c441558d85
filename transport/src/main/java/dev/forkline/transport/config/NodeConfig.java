package dev.forkline.transport.config;

import dev.forkline.runbook.tool.HostPattern;
import dev.forkline.transport.Address;
import dev.forkline.transport.NodeRole;
import dev.forkline.transport.certs.TlsFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A node's config file, whose fields have these names. Paths are absolute.
 *
 * @param zone lies within {@code region}
 * @param coordinators the {@code advertise} addresses of some coordinators
 * @param token from {@code token} or {@code token_file}: the cluster's, or a worker's own
 */
public record NodeConfig(
    String id,
    String region,
    String zone,
    List<Address> coordinators,
    String token,
    @Nullable TlsFiles tls,
    Duties duties) {
  public static final int MAX_SHARDS = 512;

  public static final String DEFAULT_REGION = "default";

  /** Of a node, a region or a zone. */
  public static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  /** A node that names no region. */
  public NodeConfig(
      String id,
      String zone,
      List<Address> coordinators,
      String token,
      @Nullable TlsFiles tls,
      Duties duties) {
    this(id, DEFAULT_REGION, zone, coordinators, token, tls, duties);
  }

  /** The fields that only one role has. */
  public sealed interface Duties {}

  /**
   * @param listen for links from workers and coordinators
   * @param advertise where others dial {@code listen}
   * @param replication for Raft; by default the port after {@code listen}'s
   * @param shards for a new cluster; 0 if not given
   * @param replicas for a new cluster; 0 if not given
   * @param historyMillis from {@code history}; 0 if not given
   * @param diskBudgetBytes from {@code disk_budget}; 0 if not given
   * @param replaceAfterMillis from {@code replace_after}; 0 if not given
   * @param witness it keeps replicas and votes, but hands over any shard that it comes to lead. It
   *     is off, since its cores then run no workflow. Turn it on in a far third region, where a
   *     leader added 1.1 s to the wait. See journal/regions.md.
   * @param workerSecrets the lines of {@code worker_token_file}
   * @param oidc null if only Forkline's own tokens are taken
   * @param publicUrl where people reach the console, with no slash at its end; empty if not given
   */
  public record Coordinator(
      Address listen,
      Address advertise,
      Address replication,
      Address api,
      Path data,
      int shards,
      int replicas,
      long historyMillis,
      long diskBudgetBytes,
      long replaceAfterMillis,
      boolean witness,
      List<String> workerSecrets,
      @Nullable OidcConfig oidc,
      String publicUrl)
      implements Duties {
    /** Leaves the secrets out. */
    @Override
    public String toString() {
      return "a coordinator at " + advertise;
    }

    /** Where others dial {@code replication}. */
    public Address advertisedReplication() {
      return new Address(advertise.host(), replication.port());
    }

    /** Its API's address, with its advertised host if it listens on all. */
    public Address advertisedApi() {
      return api.host().matches("[0.:]+") ? new Address(advertise.host(), api.port()) : api;
    }
  }

  /**
   * @param secrets a directory with a directory of secrets for each namespace, or with those of its
   *     pool
   * @param count how many workers the process hosts. More save a JVM each, but die together, so
   *     raise it only to try many workers on one machine. See journal/switches.md.
   * @param locks a directory that workers in other containers of this host share, so that one can
   *     prove that another has exited, and its doubts need no force. There is none by default,
   *     since only the operator can mount one. Set it in containers. See journal/switches.md.
   * @param health where it answers health checks
   * @param linkLocal the link-local addresses that tools may call. There are none by default, since
   *     clouds serve credentials there. List one only if a tool lives at it. See
   *     journal/switches.md.
   * @param pool null for one of the cluster's own workers
   */
  public record Worker(
      @Nullable Path secrets,
      int count,
      @Nullable Path locks,
      @Nullable Address health,
      List<HostPattern> linkLocal,
      @Nullable PoolConfig pool)
      implements Duties {
    public Worker(@Nullable Path secrets, int count) {
      this(secrets, count, null, null, List.of(), null);
    }
  }

  /**
   * Reads YAML or JSON, and puts this process's variables in. Relative paths start at the file's
   * directory.
   *
   * @throws IllegalArgumentException with a line for each mistake
   */
  public static NodeConfig read(Path file) {
    return new ConfigReader(file, true, System.getenv()).read();
  }

  /** The same for another machine's config, whose token and keys are not here. */
  public static NodeConfig readRemote(Path file) {
    return new ConfigReader(file, false, System.getenv()).read();
  }

  public NodeRole role() {
    return duties instanceof Worker ? NodeRole.WORKER : NodeRole.COORDINATOR;
  }

  /** Leaves the token out. */
  @Override
  public String toString() {
    return id;
  }
}
