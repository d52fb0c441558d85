package dev.forkline.replication.recovery;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The farewells that one incarnation of a replica keeps for others. Thread-safe.
 *
 * <pre>
 * Promised --(the farewell, with its ticket)--> Kept --(a later incarnation asks)--> Handed
 * </pre>
 *
 * Any other question from a later incarnation ends it. So a farewell serves one start, and one that
 * the network has held up is not kept once its sender has started again.
 */
public final class KeptFarewells {
  /**
   * A farewell is void once this has changed at its keeper, for the members may then change too.
   *
   * @param membersIndex the place of the last entry that names the members
   */
  public record Reign(long term, long membersIndex) {}

  private sealed interface State {}

  private record Promised(long incarnation, long ticket, Reign reign) implements State {}

  private record Kept(Farewell farewell, Reign reign) implements State {}

  private record Handed(Farewell farewell, long toIncarnation) implements State {}

  private final Map<String, State> byLeaver = new HashMap<>();

  /** The ticket must be one that has never been used. */
  public synchronized void promise(Standing leaver, long ticket, Reign reign) {
    byLeaver.put(leaver.id(), new Promised(leaver.incarnation(), ticket, reign));
  }

  public synchronized void keep(String leaver, long ticket, Farewell farewell) {
    if (byLeaver.get(leaver) instanceof Promised promised && promised.ticket() == ticket) {
      byLeaver.put(leaver, new Kept(farewell, promised.reign()));
    }
  }

  /** Call this for every question that is answered. */
  public synchronized Optional<Farewell> askedBy(Standing asker, Reign reign) {
    long asking = asker.incarnation();
    State next =
        switch (byLeaver.remove(asker.id())) {
          case Promised promised when promised.incarnation() == asking -> promised;
          case Kept kept when kept.farewell().incarnation() == asking -> kept;
          case Kept kept when kept.reign().equals(reign) -> new Handed(kept.farewell(), asking);
          case Handed handed when handed.toIncarnation() == asking -> handed;
          case null, default -> null;
        };
    if (next != null) {
      byLeaver.put(asker.id(), next);
    }
    return next instanceof Handed handed ? Optional.of(handed.farewell()) : Optional.empty();
  }
}
