package dev.forkline.coordinator.peers;

import dev.forkline.coordinator.clock.Pulse;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Another coordinator, over however many links there are to it: each end dials the other. */
final class Neighbour {
  private static final int SILENT_PULSES = Pulse.count(1_200);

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

  Map<Integer, Long> leads() {
    Frame.Beat last = beat;
    return last == null ? Map.of() : last.leads();
  }

  /** Over the newest link, since an older one may lead to a machine that has lost power. */
  @Nullable Conversation conversation() {
    Iterator<Conversation> newestFirst = conversations.iterator();
    return beat != null && newestFirst.hasNext() ? newestFirst.next() : null;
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
