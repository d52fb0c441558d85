package dev.forkline.core.sharing;

import static java.util.Objects.requireNonNull;

import dev.forkline.core.codec.Codec;
import dev.forkline.core.state.CallId;
import dev.forkline.runbook.Json;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Coordinators whose mail takes a millisecond, through the codec, and whose clocks may be wrong.
 */
final class Nodes {
  private static final long KEEP_MILLIS = 10_000;

  record Sent(String from, String to, ShareMail mail) {}

  /** A read that calls the tool when it is told to. */
  final class Read {
    final String node;
    final SharedQuery query;
    private final Requirement requirement;
    private final CallSearch seeker;
    private boolean news = true;
    Guidance guidance = new Guidance.StandBy();
    @Nullable CallId call;

    private Read(String node, SharedQuery query, Requirement requirement) {
      this.node = node;
      this.query = query;
      this.requirement = requirement;
      seeker = new CallSearch(commons(node), query, requirement, () -> news = true);
    }

    private void act() {
      if (news) {
        news = false;
        guidance = seeker.look(requirement, true, clock(node));
        if (guidance instanceof Guidance.CallTool) {
          call = new CallId(0, 1, callers.size());
          callers.add(this);
          seeker.offer(call, KEEP_MILLIS, clock(node));
        }
        if (call != null || guidance instanceof Guidance.Take) {
          seeker.leave(clock(node));
        }
      }
    }

    void leave() {
      seeker.leave(clock(node));
    }

    /** Its owner asks until the keeper has had time to hear from everyone. */
    boolean isCallAwaited() {
      boolean awaited = true;
      for (int asked = 0; asked < 4 && call != null; asked++) {
        awaited = commons(node).isAwaited(query, call, clock(node));
        pass(250);
      }
      return awaited;
    }

    void answer(Json output) {
      if (call != null) {
        commons(node)
            .conclude(query, call, new SharedCall.Success(output, clock(node), 1), clock(node));
      }
    }
  }

  final List<Sent> sent = new ArrayList<>();
  final List<Read> callers = new ArrayList<>();

  /** These do nothing and hear nothing, though the others still take them for live. */
  final Set<String> paused = new HashSet<>();

  private final Map<String, Long> skews = new LinkedHashMap<>();
  private final Map<String, SharedReads> all = new LinkedHashMap<>();
  private final List<Read> reads = new ArrayList<>();
  private final long maxKeptBytes;
  private int delivered;
  private long lives;
  private long now = 1_000_000;

  /** The nodes are c0, c1 and so on. */
  Nodes(long maxKeptBytes, long... skewMillis) {
    this.maxKeptBytes = maxKeptBytes;
    for (long skew : skewMillis) {
      skews.put("c" + skews.size(), skew);
    }
    skews.keySet().forEach(this::restart);
  }

  void restart(String node) {
    all.put(
        node,
        new SharedReads(node, ++lives, maxKeptBytes, () -> List.copyOf(skews.keySet()), () -> {}));
  }

  SharedReads commons(String node) {
    return requireNonNull(all.get(node));
  }

  long clock(String node) {
    return now + skews.getOrDefault(node, 0L);
  }

  Milestone milestone(String node) {
    return commons(node).milestone(clock(node));
  }

  /** It takes a reply that is at most {@code shareForMillis} old. */
  Read want(String node, SharedQuery query, @Nullable Milestone after, long shareForMillis) {
    reads.add(new Read(node, query, new Requirement(after, 0, clock(node) - shareForMillis, 0)));
    return reads.getLast();
  }

  void pass(long millis) {
    for (long until = now + millis; now < until; now++) {
      for (int due = sent.size(); delivered < due; delivered++) {
        Sent each = sent.get(delivered);
        if (!paused.contains(each.to())) {
          ShareMail mail = Codec.decode(Codec.encode(each.mail()), ShareMail.class);
          commons(each.to()).receive(each.from(), mail, clock(each.to()));
        }
      }
      reads.stream().filter(read -> !paused.contains(read.node)).forEach(Read::act);
      all.keySet().stream().filter(node -> !paused.contains(node)).forEach(this::work);
    }
  }

  private void work(String node) {
    commons(node).work(clock(node)).forEach(out -> sent.add(new Sent(node, out.to(), out.mail())));
  }
}
