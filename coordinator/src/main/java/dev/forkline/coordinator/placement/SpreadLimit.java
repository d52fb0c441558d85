package dev.forkline.coordinator.placement;

import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** How many of a group may share a region, or a zone: a minority, unless there are too few. */
record SpreadLimit(int inOneRegion, int inOneZone) {
  static final SpreadLimit NONE = new SpreadLimit(Integer.MAX_VALUE, Integer.MAX_VALUE);

  /** For a group of this size, on these coordinators. */
  static SpreadLimit of(int size, List<Contact> coordinators) {
    int inOneRegion = least(size, most -> room(coordinators, most, size));
    return new SpreadLimit(inOneRegion, least(size, most -> room(coordinators, inOneRegion, most)));
  }

  private static int least(int size, Function<Integer, Long> room) {
    return IntStream.range(Math.max(1, size / 2), size)
        .filter(most -> room.apply(most) >= size)
        .findFirst()
        .orElse(size);
  }

  /** For how many members there is room within these limits. */
  private static long room(List<Contact> coordinators, int inOneRegion, int inOneZone) {
    return coordinators.stream()
        .collect(
            Collectors.groupingBy(
                Contact::region, Collectors.groupingBy(Contact::zone, Collectors.counting())))
        .values()
        .stream()
        .mapToLong(zones -> Math.min(inOneRegion, capped(zones.values(), inOneZone)))
        .sum();
  }

  private static long capped(Collection<Long> counts, int most) {
    return counts.stream().mapToLong(count -> Math.min(count, most)).sum();
  }

  boolean admits(Contact newcomer, List<Contact> members) {
    return members.stream().filter(newcomer::sharesZoneWith).count() < inOneZone
        && members.stream().map(Contact::region).filter(newcomer.region()::equals).count()
            < inOneRegion;
  }
}
