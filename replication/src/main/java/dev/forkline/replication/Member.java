package dev.forkline.replication;

import java.util.List;
import java.util.regex.Pattern;

/**
 * A node that holds a replica.
 *
 * @param address where other nodes reach its replication port, as {@code host:port}
 */
public record Member(String id, String address) {
  private static final Pattern ADDRESS = Pattern.compile(".+:\\d{1,5}");

  public Member {
    if (!ADDRESS.matcher(address).matches()) {
      throw new IllegalArgumentException(id + "'s address is not host:port: " + address);
    }
  }

  /** Throws unless these can be a group's members. */
  public static void check(List<Member> members) {
    if (members.isEmpty() || members.stream().map(Member::id).distinct().count() < members.size()) {
      throw new IllegalArgumentException("a group needs members with distinct ids: " + members);
    }
  }
}
