package dev.forkline.coordinator.peers;

import dev.forkline.coordinator.clock.Pulse;
import dev.forkline.transport.Peer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Another coordinator, over however many links there are to it: each end dials the other. */
final class Neighbour {
  static final int SILENT_PULSES = Pulse.count(1_200);

  /** Early enough for a way round to be found before the neighbour counts as silent. */
  private static final int SUSPECT_PULSES = Pulse.count(3 * Mesh.BEAT_MILLIS);

  private final List<Conversation> conversations = new CopyOnWriteArrayList<>();
  private volatile Frame.@Nullable Beat beat;
  private String incarnation = "";
  private long lastNumber;
  private int silentPulses;
  private int fitPulses;

  /** The last beat; null if it is not live. */
  Frame.@Nullable Beat beat() {
    return beat;
  }

  /** The last beat, if it is live and from another process than this one. */
  synchronized Frame.@Nullable Beat rivalOf(Peer process) {
    return process.incarnation().equals(incarnation) ? null : beat;
  }

  Map<Integer, Long> leads() {
    Frame.Beat last = beat;
    return last == null ? Map.of() : last.leads();
  }

  /**
   * A way round while either end needs one. Otherwise the newest link, since an older one may lead
   * to a machine that has lost power.
   */
  @Nullable Conversation conversation() {
    Conversation best = null;
    for (Conversation each : conversations) {
      if (each.link().isOpen() && (best == null || (best.isDirect() && !each.isDirect()))) {
        best = each;
      }
    }
    return beat == null ? null : best;
  }

  /** The newest link of their own that has been heard just now. */
  @Nullable Conversation direct() {
    return conversations.stream()
        .filter(each -> each.isDirect() && each.quietPulses() < SUSPECT_PULSES)
        .findFirst()
        .orElse(null);
  }

  /**
   * Counts a pulse, and gives the links for which that was one too many. A beat brings one back.
   */
  synchronized List<Conversation> dropSilentLinks() {
    var silent = conversations.stream().filter(each -> each.countPulse() >= SILENT_PULSES).toList();
    conversations.removeAll(silent);
    return silent;
  }

  synchronized void heard(Conversation over, Frame.Beat next) {
    if (!conversations.contains(over)) {
      conversations.addFirst(over);
    }
    String from = over.link().peer().incarnation();
    if (!from.equals(incarnation) || next.number() > lastNumber) {
      incarnation = from;
      lastNumber = next.number();
      beat = next;
      silentPulses = 0;
    }
  }

  synchronized void closed(Conversation conversation) {
    conversations.remove(conversation);
    if (conversations.isEmpty()) {
      beat = null;
    }
  }

  /** Counts a pulse, and says whether that was one too many. */
  synchronized boolean fallsSilent() {
    Frame.Beat last = beat;
    fitPulses = last != null && last.fit() ? fitPulses + 1 : 0;
    silentPulses = Math.min(silentPulses, Integer.MAX_VALUE - 1) + 1;
    if (last == null || silentPulses < SILENT_PULSES) {
      return false;
    }
    beat = null;
    return true;
  }

  /** Since its last beat, whether or not its links have closed. */
  synchronized int silentPulses() {
    return silentPulses;
  }

  synchronized boolean hasBeenFit(long millis) {
    Frame.Beat last = beat;
    return last != null && last.fit() && fitPulses >= Pulse.count(millis);
  }

  void abandonQuestions() {
    conversations.forEach(Conversation::abandon);
  }
}
