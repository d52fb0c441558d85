package dev.forkline.bench.workload;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the tools of a workload answer, and how long they take. Safe for any number of threads. */
public final class World {
  private static final double SHORTEST_STALL_SECONDS = 10;
  private static final double LONGEST_STALL_SECONDS = 30;

  private final Workload workload;
  private final Draw seed;
  private final @Nullable Estate estate;
  private final boolean pads;
  private final Map<Draw, List<Integer>> shuffles = new ConcurrentHashMap<>();

  public World(Workload workload, long seed) {
    this(workload, seed, true);
  }

  private World(Workload workload, long seed, boolean pads) {
    this.workload = workload;
    this.seed = new Draw(seed);
    this.pads = pads;
    estate = workload.incidents() == null ? null : new Estate(workload.incidents(), seed);
  }

  /** One whose replies lack the text that no step uses. */
  public static World unpadded(Workload workload, long seed) {
    return new World(workload, seed, false);
  }

  public Workload workload() {
    return workload;
  }

  /** The {@code number}th attempt at a call, counted from 0. */
  public Attempt attempt(Call call, int number) {
    var tool = workload.tool(call.tool());
    var fixed = draw(call).and("latency");
    var own = fixed.and("attempt").and(number);
    double normal =
        Math.sqrt(tool.alike()) * fixed.normal() + Math.sqrt(1 - tool.alike()) * own.normal();
    double seconds =
        Math.clamp(
            tool.median() * Math.exp(tool.sigma() * normal),
            workload.latency().getFirst(),
            workload.latency().getLast());
    var outage = workload.outage();
    if (outage != null && periodOf(call, outage) == Period.DURING) {
      seconds *= outage.slowdown();
    }
    if (own.and("stalls").fraction() < tool.stalls()) {
      double spread = LONGEST_STALL_SECONDS - SHORTEST_STALL_SECONDS;
      seconds = SHORTEST_STALL_SECONDS + spread * own.and("stall").fraction();
    }
    double luck = own.and("fate").fraction();
    if (luck < tool.fails()) {
      return new Attempt(seconds, Attempt.Fate.FAILED);
    }
    return new Attempt(
        seconds, luck < tool.fails() + tool.loses() ? Attempt.Fate.LOST : Attempt.Fate.ANSWERED);
  }

  /**
   * The fields that steps may use, once the workflow has {@code made} these writes. A read of a
   * workload with {@code changes} goes by {@code moment} instead.
   */
  public Map<String, Object> answer(Call call, OwnWrites made, ReadMoment moment) {
    double blank = workload.tool(call.tool()).blank();
    if (blank > 0 && draw(call).and("blank").fraction() < blank) {
      return Map.of();
    } else if (estate != null) {
      double errs = workload.tool(call.tool()).errs();
      return new TreeMap<>(
          new EstateQuery(estate, seed, call, made).answer(workload.topOdds(), errs));
    }
    return followsMoment(call) ? commonAnswer(call, moment) : ownAnswer(call, made);
  }

  private Map<String, Object> ownAnswer(Call call, OwnWrites made) {
    var draw = draw(call);
    double seconds = Arrival.secondsOf(call.workflow());
    var answer = new LinkedHashMap<String, Object>();
    for (var entry : fields(call).entrySet()) {
      var field = entry.getValue();
      var own = draw.and(entry.getKey());
      while (field.after() != null && made.has(field.after().write())) {
        field = field.after().then();
        own = own.and("after");
      }
      answer.put(entry.getKey(), value(call, entry.getKey(), field, own, seconds));
    }
    return answer;
  }

  // A write draws a field again, with the odds that it had. The odds of a mended service would
  // hold nearly always for the popular ones, which would shorten most workflows.
  private Map<String, Object> commonAnswer(Call call, ReadMoment moment) {
    var draw = commonDraw(call);
    double phase = draw.and("phase").fraction();
    long era = (long) (moment.millis() / 1e3 / workload.changes() + phase);
    double began = (era - phase) * workload.changes();
    var answer = new LinkedHashMap<String, Object>();
    fields(call)
        .forEach(
            (name, field) -> {
              var own = draw.and(era).and(name).and(field.after() == null ? 0 : moment.writes());
              answer.put(name, value(call, name, field, own, began));
            });
    return answer;
  }

  /** What the tool says of its reply to this call. */
  public Stamp stamp(Call call, long asked, long answered, ReadMoment moment) {
    var seal = draw(call).and(List.of(asked, answered, moment.millis(), moment.writes()));
    return new Stamp(call.workflow(), asked, answered, moment, seal.bits());
  }

  /** A whole reply: the answer, and fields that no step uses. */
  public Map<String, Object> reply(
      Call call, Map<String, Object> answer, String requestId, @Nullable Stamp stamp) {
    var reply = withoutText(answer, requestId, stamp);
    if (pads) {
      reply.put("text", text(call).value());
    }
    return reply;
  }

  /** The same reply, as its tool sends it. */
  public ReplyBody body(
      Call call, Map<String, Object> answer, String requestId, @Nullable Stamp stamp) {
    var envelope = workload.tool(call.tool()).envelope();
    var text = text(call);
    return new ReplyBody(
        Documents.write(withoutText(answer, requestId, stamp)),
        text.start(),
        text.end(),
        envelope,
        envelope == null ? 0 : draw(call).and("rows").bits());
  }

  private Map<String, Object> withoutText(
      Map<String, Object> answer, String requestId, @Nullable Stamp stamp) {
    var reply = new LinkedHashMap<>(answer);
    reply.put("request_id", requestId);
    if (workload.changes() > 0 && stamp != null) {
      reply.put(Stamp.FIELD, stamp.value());
    }
    return reply;
  }

  private LogText text(Call call) {
    var draw = followsMoment(call) ? commonDraw(call) : draw(call);
    var sizes = workload.textBytes();
    return LogText.cut(draw.and("text"), sizes.getFirst(), sizes.getLast());
  }

  /** How the reply to this call is drawn. */
  public Map<String, Field> fields(Call call) {
    var answers = workload.answers();
    var forTool = answers.getOrDefault(call.tool(), answers.getOrDefault("default", Map.of()));
    return call.args().get("query") instanceof String query
        ? answers.getOrDefault(query, forTool)
        : forTool;
  }

  private Object value(Call call, String name, Field field, Draw draw, double seconds) {
    if (field.unique() != null) {
      return field.unique() + Long.toHexString(draw.bits());
    }
    var value = field.values().get(choice(call, name, field, draw, seconds));
    if (value instanceof List<?> range
        && range.getFirst() instanceof Long least
        && range.getLast() instanceof Long most) {
      return least + (long) (draw.and("within").fraction() * (most - least + 1));
    }
    return value;
  }

  private int choice(Call call, String name, Field field, Draw draw, double seconds) {
    int count = field.values().size();
    var odds = odds(call, field);
    double point = draw.fraction();
    for (int rank = 0; rank < odds.size(); rank++) {
      point -= odds.get(rank);
      if (point < 0) {
        var question = seed.and(call.tool()).and(call.args().get("query")).and(name);
        int place = (usualPlace(call, field, question, seconds) + rank) % count;
        return field.ranked() ? place : shuffle(question.and(count), count).get(place);
      }
    }
    return draw.and("any").below(count);
  }

  private List<Double> odds(Call call, Field field) {
    var outage = workload.outage();
    if (outage != null && periodOf(call, outage) == Period.DURING) {
      return outage.odds();
    }
    double top = workload.topOdds();
    // The runners-up keep chain's odds until there is no room left for them.
    return top == 0
        ? field.odds()
        : List.of(top, Math.min(0.12, 0.6 * (1 - top)), Math.min(0.05, 0.25 * (1 - top)));
  }

  /** Where in the question's order of values the usual one stands; the runners-up follow it. */
  private int usualPlace(Call call, Field field, Draw question, double seconds) {
    int count = field.values().size();
    var subject = field.by() == null ? null : call.args().get(field.by());
    var own = question.and(subject);
    int place = 0;
    if (subject != null) {
      // In a chain the subject is one of the values. Using its position gives no two subjects the
      // same usual answer, which a hash would.
      int position = field.values().indexOf(subject);
      place = position >= 0 ? position : own.below(count);
    }
    if (field.drifts() && workload.drift() > 0) {
      // Each subject changes at a moment of its own.
      double eras = seconds / workload.drift();
      place += own.and((long) (eras + own.and("phase").fraction())).below(count);
    }
    var outage = workload.outage();
    return outage != null && periodOf(call, outage) == Period.AFTER ? place + count / 2 : place;
  }

  private List<Integer> shuffle(Draw question, int count) {
    return shuffles.computeIfAbsent(
        question,
        _ -> {
          var order = IntStream.range(0, count).boxed().collect(Collectors.toList());
          Collections.shuffle(order, new Random(question.bits()));
          return order;
        });
  }

  private Period periodOf(Call call, Workload.Outage outage) {
    double since = Arrival.secondsOf(call.workflow()) - workload.warmup() - outage.at();
    if (since < 0) {
      return Period.BEFORE;
    }
    return since < outage.lasts() ? Period.DURING : Period.AFTER;
  }

  private Draw draw(Call call) {
    var args = estate == null ? call.args() : EstateQuery.gist(call.args());
    return seed.and(call.workflow()).and(call.tool()).and(args);
  }

  private Draw commonDraw(Call call) {
    return seed.and(call.tool()).and(call.args());
  }

  private boolean followsMoment(Call call) {
    return workload.changes() > 0 && !workload.tool(call.tool()).writes();
  }

  private enum Period {
    BEFORE,
    DURING,
    AFTER
  }
}
