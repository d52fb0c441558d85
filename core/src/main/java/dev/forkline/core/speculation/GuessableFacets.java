package dev.forkline.core.speculation;

import dev.forkline.runbook.Ordering;
import dev.forkline.runbook.Step;
import dev.forkline.runbook.ToolEffect;
import dev.forkline.runbook.Use;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The facets of one program that are worth guessing: those that lead to a read which could start
 * early. What only writes or the workflow's output use is left out. Workflows share one wiring.
 */
final class GuessableFacets {
  /** One step's connections. Never changed once the wiring is built. */
  static final class Links {
    /** What its condition reads, by earlier step; empty if that decides no early read. */
    List<Facet> condition = List.of();

    /** What its condition and arguments read, by earlier step; empty unless {@link #evaluated}. */
    List<Facet> needs = List.of();

    /** What later steps read of it. */
    final List<Facet> offers = new ArrayList<>(0);

    /** Whether its arguments are worth working out, to call it or to guess its output. */
    boolean evaluated;

    /** Whether it may be called before its turn. */
    boolean early;

    /** The earlier steps within reach that must have ended, or be skipped, before it starts. */
    final List<Integer> barriers = new ArrayList<>(0);

    /** Whether it is among some later step's barriers. */
    boolean holdsBack;
  }

  /** How many steps ahead of the turn guesses go. A set of them fits the bits of an int. */
  static final int REACH = 32;

  final String program;
  private final List<Links> links = new ArrayList<>();
  private final Map<String, Facet> facets = new HashMap<>();
  private final List<Step> earlyReads;

  GuessableFacets(Outlook outlook) {
    program = outlook.submission().program();
    List<Step> steps = outlook.runbook().steps();
    steps.forEach(_ -> links.add(new Links()));
    // Backwards, since an output matters only if a later step that matters reads it.
    steps.reversed().forEach(step -> connect(outlook, step));
    earlyReads = steps.stream().filter(step -> of(step.index()).early).toList();
  }

  private void connect(Outlook outlook, Step step) {
    Links own = links.get(step.index());
    own.early = Ordering.mayStartEarly(outlook::tool, step);
    boolean reads = step.tool() != null && outlook.tool(step).effect() != ToolEffect.WRITE;
    own.evaluated = own.early || (reads && !own.offers.isEmpty());
    if (own.evaluated) {
      own.needs = facets(outlook, step.uses());
    }
    if (own.evaluated || own.holdsBack || !own.offers.isEmpty()) {
      own.condition = facets(outlook, step.uses().stream().filter(Use::inCondition).toList());
    }
    for (int index = Math.max(0, step.index() - REACH); index < step.index(); index++) {
      Step earlier = outlook.runbook().steps().get(index);
      if (own.early && Ordering.holdsBack(outlook::tool, earlier, step)) {
        own.barriers.add(index);
        links.get(index).holdsBack = true;
      }
    }
  }

  private List<Facet> facets(Outlook outlook, List<Use> uses) {
    var byStep = new TreeMap<Integer, Map<String, Use>>();
    for (Use use : uses) {
      byStep.computeIfAbsent(use.step(), _ -> new TreeMap<>()).put(use.text(), use);
    }
    return byStep.values().stream()
        .map(distinct -> facet(outlook, List.copyOf(distinct.values())))
        .toList();
  }

  private Facet facet(Outlook outlook, List<Use> uses) {
    Step source = outlook.runbook().steps().get(uses.getFirst().step());
    String key = source.id() + ":" + Facet.textOf(uses);
    Facet facet = facets.get(key);
    if (facet == null) {
      String namespace = outlook.submission().key().namespace();
      facet = new Facet(facets.size(), namespace, outlook.submission().runbook(), source, uses);
      facets.put(key, facet);
      links.get(source.index()).offers.add(facet);
    }
    return facet;
  }

  Links of(int step) {
    return links.get(step);
  }

  boolean hasEarlyReadsFrom(int step) {
    return !earlyReads.isEmpty() && step <= earlyReads.getLast().index();
  }

  List<Step> earlyReads() {
    return earlyReads;
  }

  int facetCount() {
    return facets.size();
  }
}
