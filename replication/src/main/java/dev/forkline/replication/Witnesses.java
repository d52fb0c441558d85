package dev.forkline.replication;

import java.util.List;

/**
 * Knows whom to ask when a replica's files name no other member. They may date from before the
 * group grew, and nothing in them can show that.
 */
@FunctionalInterface
public interface Witnesses {
  /** For groups that never change their members. */
  Witnesses NONE = _ -> new Ask(List.of());

  /** Asked again and again until the replica knows. It may block for a moment. */
  Answer of(int group);

  /** What is known of a group, apart from this node's files. */
  sealed interface Answer {}

  /** If the group has had another member, one of these nodes holds a later log. */
  record Ask(List<Member> nodes) implements Answer {}

  /** The group has other members for certain. */
  record Grown() implements Answer {}

  /** Nothing yet. {@code waitingFor} is in words for an operator. */
  record Unknown(String waitingFor) implements Answer {}
}
