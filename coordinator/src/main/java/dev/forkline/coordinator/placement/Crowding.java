package dev.forkline.coordinator.placement;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * How badly a group's members are spread. Less is better, and an earlier component outweighs all
 * later ones.
 *
 * @param regionPairs of members that share a region. With the fewest, no region has a majority if
 *     that can be avoided.
 * @param witnessPairs a second witness would take the place of a member that is near the leader
 * @param leadRanks of the best two, so that a leader's successor can be in its region
 */
record Crowding(
    int regionPairs, boolean zoneHasMajority, int witnessPairs, int leadRanks, int zonePairs)
    implements Comparable<Crowding> {
  private static final Comparator<Crowding> ORDER =
      Comparator.comparingInt(Crowding::regionPairs)
          .thenComparing(Crowding::zoneHasMajority)
          .thenComparingInt(Crowding::witnessPairs)
          .thenComparingInt(Crowding::leadRanks)
          .thenComparingInt(Crowding::zonePairs);

  static Crowding of(List<Contact> members, PlacementPolicy policy) {
    int regionPairs = 0;
    int zonePairs = 0;
    int witnessPairs = 0;
    int mostInAZone = 0;
    var ranks = new int[members.size()];
    for (int i = 0; i < members.size(); i++) {
      Contact member = members.get(i);
      int inItsZone = 1;
      for (Contact earlier : members.subList(0, i)) {
        regionPairs += member.region().equals(earlier.region()) ? 1 : 0;
        witnessPairs += member.isWitness() && earlier.isWitness() ? 1 : 0;
        inItsZone += member.sharesZoneWith(earlier) ? 1 : 0;
      }
      zonePairs += inItsZone - 1;
      mostInAZone = Math.max(mostInAZone, inItsZone);
      ranks[i] = policy.rankOf(member).compareTo(LeadRank.PREFERRED);
    }
    Arrays.sort(ranks);
    return new Crowding(
        regionPairs,
        2 * mostInAZone > members.size(),
        witnessPairs,
        ranks[0] + (ranks.length > 1 ? ranks[1] : 0),
        zonePairs);
  }

  @Override
  public int compareTo(Crowding other) {
    return ORDER.compare(this, other);
  }
}
