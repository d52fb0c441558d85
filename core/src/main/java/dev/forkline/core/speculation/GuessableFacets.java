package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.IntNode;
import dev.forkline.core.port.Catalog;
import dev.forkline.core.predictor.Clue;
import dev.forkline.core.predictor.ClueNames;
import dev.forkline.core.state.Submission;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.json.LazyView;
import dev.forkline.runbook.model.Ordering;
import dev.forkline.runbook.model.Step;
import dev.forkline.runbook.scope.Use;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The facets of one program that are worth guessing: those that lead to a read which could start
 * early. What only writes or the workflow's output use is left out. Workflows share one wiring.
 */
final class GuessableFacets {
  /** One step's connections. Never changed once the wiring is built. */
  static final class Links {
    final Step step;
    final int index;
    final String id;
    final StepTimes times;
    final CacheRecord caching;
    private final Map<HedgeTime, HedgeRecord> hedges;

    /** What its condition reads, by earlier step; empty if that decides no early read. */
    Facet[] condition = Facet.NONE;

    /** What its condition and arguments read, by earlier step; empty unless {@link #evaluated}. */
    Facet[] needs = Facet.NONE;

    /** What later steps read of it. */
    Facet[] offers = Facet.NONE;

    /** Whether its arguments are worth working out, to call it or to guess its output. */
    boolean evaluated;

    /** Whether it may be called before its turn. */
    boolean early;

    /** The earlier steps within reach that must have ended, or be skipped, before it starts. */
    int[] barriers = {};

    int lastBarrier = -1;

    /** Those that hold back either the step or its hint, if it has one. */
    int[] hintBarriers = {};

    /** The early reads that need its output, and that no later barrier is sure to hold back. */
    int[] readers = {};

    /** Whether it is among some later step's barriers. */
    boolean holdsBack;

    /** Each tool counts once, so that runbooks which share their tools pay about the same. */
    double shareOfTypicalRead;

    private Links(Step step, TrackRecord record) {
      this.step = step;
      index = step.index();
      id = step.id();
      times = record.times(id);
      caching = record.caching(id);
      hedges = step.tool() == null ? Map.of() : record.shared.hedges(step.tool());
    }

    /** What such hedges have done at its tool, in all of the namespace's runbooks. */
    HedgeRecord hedges(HedgeTime time) {
      return requireNonNull(hedges.get(time));
    }
  }

  /** How many steps ahead of the turn guesses go. A set of them fits the bits of an int. */
  static final int REACH = 32;

  private static final int MAX_ARGS_BYTES = 8_192;

  /** The rules for these tools, which were the current ones in this edition of the catalog. */
  private record KnownRules(long edition, List<Json> tools, GuessingRules rules) {}

  final String program;
  final int hedgesEpoch;

  /** The index after that of the last step which a scout or a hint could help. */
  final int endOfGlimpses;

  private final TrackRecord record;
  private final Links[] links;
  private final Facet[] facets;
  private final List<Step> earlyReads;
  private final int endOfEarlyReads;

  /** A step for each tool. */
  private final List<Step> callers;

  private final ClueNames inputNames = new ClueNames("input");
  private final ClueNames argumentNames = new ClueNames("args");
  private volatile @Nullable KnownRules known;

  GuessableFacets(Outlook outlook, TrackRecord record) {
    this.record = record;
    hedgesEpoch = record.shared.hedgesEpoch();
    program = outlook.submission().program();
    List<Step> steps = outlook.runbook().steps();
    links = steps.stream().map(step -> new Links(step, record)).toArray(Links[]::new);
    var found = new LinkedHashMap<String, Facet>();
    // Backwards, since an output matters only if a later step that matters reads it.
    steps.reversed().forEach(step -> connect(outlook, step, found));
    facets = found.values().toArray(Facet.NONE);
    earlyReads = steps.stream().filter(step -> of(step.index()).early).toList();
    endOfEarlyReads = earlyReads.isEmpty() ? 0 : earlyReads.getLast().index() + 1;
    var byTool =
        earlyReads.stream().collect(Collectors.groupingBy(step -> requireNonNull(step.tool())));
    for (List<Step> reads : byTool.values()) {
      reads.forEach(it -> of(it.index()).shareOfTypicalRead = 1.0 / reads.size() / byTool.size());
    }
    endOfGlimpses =
        Arrays.stream(links)
            .filter(it -> mayBeScouted(it) || (it.readers.length > 0 && it.step.hint() != null))
            .mapToInt(it -> it.index + 1)
            .max()
            .orElse(0);
    var tools = new HashSet<String>();
    callers = steps.stream().filter(it -> it.tool() != null && tools.add(it.tool())).toList();
  }

  private void connect(Outlook outlook, Step step, Map<String, Facet> found) {
    Links own = links[step.index()];
    own.early = Ordering.mayStartEarly(outlook::tool, step);
    boolean reads = step.tool() != null && outlook.tool(step).effect() != ToolEffect.WRITE;
    own.evaluated = own.early || (reads && own.offers.length > 0);
    if (own.evaluated) {
      own.needs = facets(outlook, step.uses(), found);
    }
    if (own.evaluated || own.holdsBack || own.offers.length > 0) {
      own.condition =
          facets(outlook, step.uses().stream().filter(Use::inCondition).toList(), found);
    }
    if (own.early) {
      own.barriers = barriersOf(outlook, List.of(step));
      own.lastBarrier = Arrays.stream(own.barriers).max().orElse(-1);
      Arrays.stream(own.barriers).forEach(index -> links[index].holdsBack = true);
      addReader(own);
    }
    if (step.hint() != null) {
      own.hintBarriers = barriersOf(outlook, List.of(step, step.hint()));
    }
  }

  private int[] barriersOf(Outlook outlook, List<Step> calls) {
    int index = calls.getFirst().index();
    return IntStream.range(Math.max(0, index - REACH), index)
        .filter(
            at ->
                calls.stream()
                    .anyMatch(it -> Ordering.holdsBack(outlook::tool, links[at].step, it)))
        .toArray();
  }

  private void addReader(Links reader) {
    int last =
        passableBarriers(reader)
            .filter(at -> links[at].step.conditionDependencies().length == 0)
            .max()
            .orElse(-1);
    for (Facet facet : reader.needs) {
      Links source = links[facet.step];
      if (source.index > last) {
        source.readers =
            IntStream.concat(Arrays.stream(source.readers), IntStream.of(reader.index)).toArray();
      }
    }
  }

  private IntStream passableBarriers(Links read) {
    return Arrays.stream(read.barriers).filter(at -> Ordering.letsScoutsPass(links[at].step));
  }

  /** Whether it is a link in a chain of reads behind a barrier. */
  boolean mayBeScouted(Links read) {
    return read.readers.length > 0
        && read.lastBarrier >= 0
        && read.step.poll() == null
        && passableBarriers(read).findAny().isPresent();
  }

  private Facet[] facets(Outlook outlook, List<Use> uses, Map<String, Facet> found) {
    var byStep = new TreeMap<Integer, Map<String, Use>>();
    for (Use use : uses) {
      byStep.computeIfAbsent(use.step(), _ -> new TreeMap<>()).put(use.text(), use);
    }
    return byStep.values().stream()
        .map(distinct -> facet(outlook.submission(), List.copyOf(distinct.values()), found))
        .toArray(Facet[]::new);
  }

  private Facet facet(Submission workflow, List<Use> uses, Map<String, Facet> found) {
    Links source = links[uses.getFirst().step()];
    String key = source.id + ":" + Facet.textOf(uses);
    Facet facet = found.get(key);
    if (facet == null) {
      int rank = source.offers.length;
      String namespace = workflow.key().namespace();
      facet = new Facet(found.size(), rank, namespace, workflow.runbook(), source.step, uses);
      found.put(key, facet);
      source.offers = Arrays.copyOf(source.offers, rank + 1);
      source.offers[rank] = facet;
    }
    return facet;
  }

  /** The rules for the tools as a workflow of this program would call them now. */
  GuessingRules rules(Outlook outlook) {
    KnownRules latest = known;
    long edition = outlook.toolsEdition();
    if (latest == null || latest.edition() != edition || edition == Catalog.NO_EDITION) {
      List<Json> tools = callers.stream().map(step -> outlook.tool(step).source()).toList();
      GuessingRules rules =
          latest != null && latest.tools().equals(tools)
              ? latest.rules()
              : new GuessingRules(outlook, this, record);
      latest = new KnownRules(edition, tools, rules);
      known = latest;
    }
    return latest.rules();
  }

  /** An input that is too large to be parsed at once gives none. */
  List<Clue> cluesOfInput(JsonNode input) {
    LazyView lazy = LazyView.in(input);
    if (lazy != null) {
      return lazy.isQuick() ? inputNames.fieldsOf(lazy.tree()) : List.of();
    }
    return inputNames.fieldsOf(input);
  }

  /** Arguments that come without their tree, or do not show their fields, are only told apart. */
  List<Clue> cluesOf(Json args, @Nullable JsonNode tree) {
    return tree != null && showsFields(args)
        ? argumentNames.fieldsOf(tree)
        : List.of(Clue.of("args", IntNode.valueOf(args.hashCode())));
  }

  /** False for the list of a {@code for_each}, and for anything large. */
  static boolean showsFields(Json args) {
    return args.size() <= MAX_ARGS_BYTES && args.bytes()[0] == '{';
  }

  Links of(int step) {
    return links[step];
  }

  Facet facet(int id) {
    return facets[id];
  }

  /** The index after that of the last read which may start early. */
  int endOfEarlyReads() {
    return endOfEarlyReads;
  }

  List<Step> earlyReads() {
    return earlyReads;
  }

  int stepCount() {
    return links.length;
  }

  int facetCount() {
    return facets.length;
  }
}
