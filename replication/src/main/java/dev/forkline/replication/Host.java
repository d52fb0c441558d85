package dev.forkline.replication;

import dev.forkline.replication.disk.GroupDir;
import dev.forkline.replication.host.LocalHost;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * All the replicas on one node.
 *
 * <p>A host opens the groups that its directory holds, and makes a replica by itself whenever
 * another node addresses it as a member of a group. So a new or wiped node needs no list of groups
 * or peers: it starts empty, and is found.
 */
public interface Host extends AutoCloseable {

  /**
   * Starts listening, and opens the groups on disk in the background.
   *
   * @param machines called once for each replica that this node holds or comes to hold
   */
  static Host start(HostConfig config, Function<Log, Machine> machines) throws IOException {
    return new LocalHost(config, machines, UnaryOperator.identity());
  }

  /**
   * Founds a group in the directory of a host that is not running. It is enough to do so on one
   * member; the group starts once all its members run. Founding is a one-time act that must be no
   * part of starting a node. It does nothing if the directory knows the group.
   */
  static void found(Path dataDir, int group, List<Member> members) throws IOException {
    found(dataDir, group, members, null);
  }

  /**
   * As {@link #found(Path, int, List)}, with a first state.
   *
   * @param snapshot a directory that {@link Machine#snapshot} filled, which is copied
   */
  static void found(Path dataDir, int group, List<Member> members, @Nullable Path snapshot)
      throws IOException {
    new GroupDir(dataDir, group).found(members, snapshot);
  }

  /** As {@link #found(Path, int, List)}, on a running member. */
  void found(int group, List<Member> members) throws IOException;

  @Nullable Log log(int group);

  /** The replicas on this node, by group. */
  List<Log> logs();

  /**
   * Deletes this node's replica of a group that it has left.
   *
   * @param members the group's members, after the change that left this node out has completed
   */
  void remove(int group, List<Member> members) throws IOException;

  /** From now on, reaches this node at this address, whatever the groups' logs say. */
  void setAddress(Member member);

  /** Hands each group that this node leads to another replica, waiting a few seconds at most. */
  void handOff();

  /** Hands off, then stops. */
  @Override
  void close();
}
