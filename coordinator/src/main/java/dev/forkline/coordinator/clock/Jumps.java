package dev.forkline.coordinator.clock;

import dev.forkline.core.codec.Formats;
import dev.forkline.core.codec.Since;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The stretches that the cluster's time has skipped to follow its wall clocks. Those may have been
 * wrong, so no record grows older by them. Nodes tell each other all that they know of.
 *
 * @param spans in order, and apart from each other
 * @param lead the latest, which is what remains of a wrong jump once the clocks have been mended
 */
@Since(Formats.FOURTH)
public record Jumps(List<Span> spans, Lead lead) {
  static final Jumps NONE = new Jumps(List.of(), Lead.NONE);

  /** Beyond this, the oldest are taken for one, which only keeps records for longer. */
  private static final int KEPT = 32;

  @Since(Formats.FOURTH)
  public record Span(long from, long to) {}

  Jumps and(Jumps others) {
    if (others.equals(this)) {
      return this;
    }
    var all = new ArrayList<Span>();
    Stream.concat(spans.stream(), others.spans.stream())
        .sorted(Comparator.comparingLong(Span::from))
        .forEach(
            next -> {
              Span last =
                  !all.isEmpty() && all.getLast().to() >= next.from() ? all.removeLast() : next;
              all.add(new Span(last.from(), Math.max(last.to(), next.to())));
            });
    while (all.size() > KEPT) {
      Span first = all.removeFirst();
      all.set(0, new Span(first.from(), all.getFirst().to()));
    }
    return new Jumps(List.copyOf(all), others.lead.since() > lead.since() ? others.lead : lead);
  }

  Jumps with(Span span) {
    return and(new Jumps(List.of(span), lead));
  }

  Jumps with(Lead next) {
    return new Jumps(spans, next);
  }

  /** The part of the lead that earlier jumps explain. The rest is that of clocks which are slow. */
  long keptLead() {
    long skipped =
        spans.stream()
            .filter(span -> span.from() < lead.since())
            .mapToLong(span -> span.to() - span.from())
            .sum();
    return Math.min(lead.millis(), skipped);
  }

  /**
   * Where the time goes on after a restart of all. To fall back to the wall clocks would make each
   * open window and timer longer by the jumps that they have since taken back.
   */
  long resumedAt(long wall) {
    long time = wall + keptLead();
    // Clocks that were mended while the cluster was down have left no lead.
    for (Span span : spans.reversed()) {
      if (time + WallVotes.TOLERANCE_MILLIS < span.to()) {
        time += span.to() - span.from();
      }
    }
    return time;
  }

  /** Without what lies past this time, to which a restart on slow clocks has gone back. */
  Jumps until(long now) {
    return new Jumps(
        spans.stream().filter(span -> span.to() <= now).toList(),
        lead.since() <= now ? lead : Lead.NONE);
  }

  /** The time since which so much has passed, leaving out the jumps. */
  long before(long now, long millis) {
    long time = now;
    long left = millis;
    for (Span span : spans.reversed()) {
      long passed = Math.max(0, time - span.to());
      if (passed >= left) {
        break;
      }
      left -= passed;
      time = Math.min(time, span.from());
    }
    return time - left;
  }
}
