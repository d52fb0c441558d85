package dev.forkline.replication.host;

import dev.forkline.replication.Host;
import dev.forkline.replication.HostConfig;
import dev.forkline.replication.Log;
import dev.forkline.replication.Machine;
import dev.forkline.replication.Member;
import dev.forkline.replication.disk.GroupDir;
import dev.forkline.replication.disk.Marks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Starts a {@link Host}, and prepares its directory. */
public final class Hosts {
  private Hosts() {}

  /**
   * Starts listening, and opens the groups on disk in the background.
   *
   * @param machines called once for each replica that this node holds or comes to hold
   */
  public static Host start(HostConfig config, Function<Log, Machine> machines) throws IOException {
    return new LocalHost(config, Marks.inMemory(config), machines, UnaryOperator.identity());
  }

  /** Whether the directory of a host that is not running has any replica. */
  public static boolean holdsAGroup(Path dataDir) throws IOException {
    return !GroupDir.groupsIn(dataDir).isEmpty();
  }

  /**
   * Founds a group in a host's directory. A running host opens it at {@link Host#found}. It is
   * enough to do so on one member; the group starts once all its members run. Founding is a
   * one-time act that must be no part of starting a node. It does nothing if the directory knows
   * the group.
   */
  public static void found(Path dataDir, int group, List<Member> members) throws IOException {
    found(dataDir, group, members, null);
  }

  /**
   * As {@link #found(Path, int, List)}, with a first state. Give that to a majority, since the
   * others would look like a lost one.
   *
   * @param snapshot a directory that {@link Machine#snapshot} filled, whose files are linked, and
   *     so must be on the same file system
   */
  public static void found(Path dataDir, int group, List<Member> members, @Nullable Path snapshot)
      throws IOException {
    new GroupDir(dataDir, group).found(members, snapshot);
  }
}
