package dev.forkline.replication;

import java.util.List;
import java.util.OptionalLong;

/**
 * Knows of a group's members from outside its files. These may date from before the group grew or
 * moved, and nothing in them can show that.
 */
@FunctionalInterface
public interface Witnesses {
  /** For groups that never change their members. */
  Witnesses NONE = _ -> new Ask(List.of());

  /**
   * Whom to ask when the files name no other member. It is asked again and again, and may block for
   * a moment.
   */
  Answer of(int group);

  /** The same for a group that has had two members, of which one is written off. */
  default Answer afterALoss(int group) {
    return of(group);
  }

  /**
   * Whether a node is known to have no place in the group any more. Its disk is then outside the
   * limit on lost data, so its word must not count. This must not block.
   */
  default boolean hasLeft(int group, String node) {
    return false;
  }

  /** Whether this node is known to be a member of a group that is not moving. Must not block. */
  default boolean belongsHere(int group) {
    return false;
  }

  /** Those of these nodes that are best placed to lead, and at least one. Must not block. */
  default List<String> bestLeaders(List<String> nodes) {
    return nodes;
  }

  /** Whether a node can be reached by other means than its replicas. Must not block. */
  default boolean hears(String node) {
    return true;
  }

  /** Whether an operator has said that this node's disk is no old copy. Must not block. */
  default boolean vouchForDisk() {
    return false;
  }

  /** Whether the group is known never to have served, so that it can lose nothing. */
  default boolean holdsNothingYet(int group) {
    return false;
  }

  /**
   * The latest {@link Era} whose loss the group's user has dealt with, which the replicas that are
   * left may never have seen. It is empty while that cannot be known. Must not block.
   */
  default OptionalLong lastEra(int group) {
    return OptionalLong.of(0);
  }

  /**
   * Those of these replicas, and of the other running nodes, that might lead in a new {@link Era}
   * as if nothing were lost.
   */
  default List<String> unawareOfEras(List<String> replicas) {
    return List.of();
  }

  /** What is known of a group, apart from this node's files. */
  sealed interface Answer {}

  /** If the group has had another member, one of these nodes holds a later log. */
  record Ask(List<Member> nodes) implements Answer {}

  /** The group has other members for certain. */
  record Grown() implements Answer {}

  /** Nothing yet. {@code waitingFor} is in words for an operator. */
  record Unknown(String waitingFor) implements Answer {}
}
