package dev.forkline.replication.recovery;

import static java.util.Comparator.comparing;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * All that a replica had promised when it stopped cleanly. It is kept in other replicas' memory,
 * because a copy of its own disk would have any file that it wrote.
 *
 * <p>It bounds the replica's promises only if the replica has not been trusted since. The keepers
 * and the replica are a majority, so every other way back to trust asks a keeper, and that voids
 * the keeper's copy. A farewell therefore serves only if every keeper still has it.
 *
 * @param incarnation the one that stopped
 */
public record Farewell(long incarnation, long term, Position last, List<String> keepers) {
  /**
   * The fewest replicas that can keep a farewell, the leader first; none if there are too few.
   *
   * <p>A change of members could open a way back that asks no keeper. So none may be under way, and
   * each keeper must have an entry of its term, which shows whom that term's leader counts.
   */
  public static List<String> keepers(Standing leaver, List<Standing> willing) {
    Roster roster = leaver.roster();
    if (!roster.previous().isEmpty() || !roster.includes(leaver.id())) {
      return List.of();
    }
    var keepers = new ArrayList<String>();
    for (Standing other : willing.stream().sorted(comparing(s -> !s.leads())).toList()) {
      if (other.whole()
          && other.roster().equals(roster)
          && other.term() >= leaver.term()
          && other.term() == other.last().term()) {
        keepers.add(other.id());
        if (roster.quorum(id -> id.equals(leaver.id()) || keepers.contains(id))) {
          return keepers;
        }
      }
    }
    return List.of();
  }

  /**
   * The bound that these copies prove. A disk that is ahead of them shows that an operator has
   * forced the replica to go on without its keepers.
   *
   * @param copies by the replica that handed each over
   */
  public static Optional<Trust.Bound> bound(Map<String, Farewell> copies, Standing own) {
    return copies.values().stream()
        .filter(it -> it.keepers().stream().allMatch(keeper -> it.equals(copies.get(keeper))))
        .filter(it -> it.term() >= own.term() && it.last().reaches(own.last()))
        .findAny()
        .map(it -> new Trust.Bound(it.term(), it.last()));
  }
}
