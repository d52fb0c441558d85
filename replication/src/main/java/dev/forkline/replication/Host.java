package dev.forkline.replication;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * All the replicas on one node. {@code host.Hosts} starts one.
 *
 * <p>A host opens the groups that its directory holds, and makes a replica by itself whenever
 * another node addresses it as a member of a group. So a new or wiped node needs no list of groups
 * or peers: it starts empty, and is found.
 */
public interface Host extends AutoCloseable {

  /**
   * Founds a group of which this node is a member. It is a one-time act, which does nothing if the
   * node knows the group. One member is enough; the group starts once all its members run.
   */
  void found(GroupName name, List<Member> members) throws IOException;

  /**
   * Deletes this node's replica if that is of an earlier generation, and takes no such one again.
   */
  void supersede(GroupName name) throws IOException;

  @Nullable Log log(int group);

  /** The replicas on this node, by group. */
  List<Log> logs();

  /**
   * Deletes this node's replica of a group that it has left.
   *
   * @param members the group's members, after the change that left this node out has completed
   */
  default void remove(int group, List<Member> members) throws IOException {
    Member.check(members);
    removeIf(group, () -> members);
  }

  /**
   * Stops this node's replica, and only then asks whether it has left, since the group could take a
   * running one back before it was deleted. Without that proof it runs on, having forgotten
   * nothing. It blocks, but holds up no other group.
   *
   * @param proof gives the group's members, or none unless this node has left. It may block.
   * @return whether the replica was deleted
   */
  boolean removeIf(int group, Supplier<List<Member>> proof) throws IOException;

  /** From now on, reaches this node at this address, whatever the groups' logs say. */
  void setAddress(Member member);

  /**
   * How long a sync takes on this node's disk, busy or idle: the median of the last five, which are
   * 0.2 s apart. While one hangs or they fail, the figure keeps rising. It never waits for the
   * disk.
   */
  long syncMillis();

  /** Hands each group that this node leads to another replica, waiting a few seconds at most. */
  void handOff();

  /** Hands off, leaves its last promises with other nodes for its next start, and stops. */
  @Override
  void close();
}
