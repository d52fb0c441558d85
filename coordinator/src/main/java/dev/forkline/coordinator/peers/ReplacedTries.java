package dev.forkline.coordinator.peers;

import dev.forkline.transport.Peer;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** The {@link Tries} of other coordinators that a later one has overtaken, on whatever link. */
final class ReplacedTries {
  /** A link that is silent for ten seconds is closed, and far fewer are replaced in that time. */
  private static final int KEPT = 100_000;

  private record Try(String sender, String incarnation, long number) {}

  private final SequencedSet<Try> replaced = new LinkedHashSet<>();

  /** Notes what this question replaces, and says whether it has been replaced itself. */
  synchronized boolean isLate(Peer from, Frame.Ask ask) {
    if (ask.replaces() != null) {
      ask.replaces()
          .forEach(number -> replaced.add(new Try(from.id(), from.incarnation(), number)));
      while (replaced.size() > KEPT) {
        replaced.removeFirst();
      }
    }
    return ask.number() != null
        && replaced.remove(new Try(from.id(), from.incarnation(), ask.number()));
  }
}
