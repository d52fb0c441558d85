package dev.forkline.api.admin;

import static java.util.Objects.requireNonNull;

import dev.forkline.api.http.ProblemException;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Claim;
import dev.forkline.coordinator.catalog.Namespace;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.Limits;
import dev.forkline.runbook.arguments.LostParameters;
import dev.forkline.runbook.arguments.UnusedArgs;
import dev.forkline.runbook.document.Includes;
import dev.forkline.runbook.document.Mistake;
import dev.forkline.runbook.file.ApplyBody;
import dev.forkline.runbook.file.DefinitionId;
import dev.forkline.runbook.file.Document;
import dev.forkline.runbook.file.Documents;
import dev.forkline.runbook.file.Problem;
import dev.forkline.runbook.lint.SettleMisfits;
import dev.forkline.runbook.model.Runbook;
import dev.forkline.runbook.tool.KnownTools;
import dev.forkline.runbook.tool.RequestShape;
import dev.forkline.runbook.tool.Settle;
import dev.forkline.runbook.tool.Tool;
import dev.forkline.runbook.tool.ToolEffect;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Valid documents, judged with the rest of their namespace as they will all be together. */
final class ProposedDefinitions {
  private final String namespace;
  private final Namespace in;
  private final Map<String, Tool> tools = new TreeMap<>();
  private final Map<String, Json> runbooks = new TreeMap<>();
  private final Map<String, ToolEffect> effects;

  /** The tools that are stored otherwise now. */
  private final Set<String> replaced = new HashSet<>();

  /** The runbooks that call one of those, and stay as they are. */
  private final Map<String, Namespace.RunbookEntry> callers = new TreeMap<>();

  /** Those that are pruned. */
  private final Set<DefinitionId> deleted = new TreeSet<>();

  private ProposedDefinitions(
      String namespace, Namespace in, List<Document> documents, ApplyBody.Terms terms) {
    this.namespace = namespace;
    this.in = in;
    effects = in.effects();
    if (terms.prune()) {
      in.ownedBy(requireNonNull(terms.owner())).forEach(deleted::add);
    }
    for (Document document : documents) {
      deleted.remove(document.id());
      switch (document.kind()) {
        case TOOL -> add(Tool.of(document.source()));
        case RUNBOOK -> runbooks.put(document.name(), document.source());
        default -> {} // ProposedTriggers has the rest.
      }
    }
    in.runbooks()
        .forEach(
            (name, runbook) -> {
              Json stored = runbook.current().source();
              if (runbook.tools().stream().anyMatch(replaced::contains)
                  && !isDeleted(Document.Kind.RUNBOOK, name)
                  && runbooks.getOrDefault(name, stored).equals(stored)) {
                callers.put(name, runbook);
              }
            });
  }

  private void add(Tool tool) {
    tools.put(tool.name(), tool);
    effects.put(tool.name(), tool.effect());
    Json stored = in.sourceOfTool(tool.name());
    if (stored != null && !stored.equals(tool.source())) {
      replaced.add(tool.name());
    }
  }

  /** The change that defines them all, or a {@link ProblemException}. */
  static Change.Define judge(
      String namespace, Namespace in, List<Document> documents, ApplyBody.Terms terms) {
    var proposal = new ProposedDefinitions(namespace, in, documents, terms);
    proposal.checkHosts();
    documents.forEach(proposal::checkIncluded);
    proposal.callers.forEach(proposal::checkCopies);
    proposal.checkCallersArgs();
    proposal.checkSettledWrites();
    proposal.checkSizes();
    var triggers = new ProposedTriggers(in, proposal.runbooks, documents, proposal.deleted);
    proposal.callers.forEach(proposal::checkEffects);
    String owner = terms.owner();
    List<DefinitionId> ids = documents.stream().map(Document::id).toList();
    return proposal.change(
        triggers,
        owner == null ? null : new Claim(owner, terms.takeFrom(), in.holdingsOf(owner, ids)));
  }

  private boolean isDeleted(Document.Kind kind, String name) {
    return deleted.contains(new DefinitionId(kind, name));
  }

  /** It would go on with a copy that is in no file, and the same apply would fail the next time. */
  private void checkIncluded(Document document) {
    if (deleted.isEmpty() || document.kind() != Document.Kind.RUNBOOK) {
      return;
    }
    for (String name : Includes.of(document.source()).keySet()) {
      if (isDeleted(Document.Kind.RUNBOOK, name)
          && !Includes.of(document.written()).containsKey(name)) {
        throw new ProblemException(
            409,
            "Runbook %s includes runbook %s, which would be pruned. Change it, or keep both."
                .formatted(document.name(), name));
      }
    }
  }

  private @Nullable Tool tool(String name) {
    return tools.containsKey(name) ? tools.get(name) : in.tool(name);
  }

  private void checkHosts() {
    for (Tool tool : tools.values()) {
      String barred = in.hosts() == null ? null : in.hosts().objection(tool);
      if (barred != null) {
        throw new ProblemException(403, "The " + barred + ".");
      }
    }
  }

  /**
   * A tool and a runbook that change together may rely on each other, and a copy of the old one
   * must not meet the new tool.
   */
  private void checkCopies(String name, Namespace.RunbookEntry includer) {
    var copies = new ArrayDeque<>(Includes.of(includer.current().source()).entrySet());
    while (!copies.isEmpty()) {
      Map.Entry<String, Json> copy = copies.remove();
      copies.addAll(Includes.of(copy.getValue()).entrySet());
      if (!runbooks.getOrDefault(copy.getKey(), copy.getValue()).equals(copy.getValue())
          && Runbook.of(copy.getValue()).tools().stream().anyMatch(this::changesRequest)) {
        throw new ProblemException(
            409,
            "Runbook %s includes runbook %s as it was before, which would call a tool that changes with it. Apply %s with them."
                .formatted(name, copy.getKey(), name),
            Map.of("runbooks", List.of(name)));
      }
    }
  }

  private boolean changesRequest(String tool) {
    return replaced.contains(tool)
        && RequestShape.differs(requireNonNull(in.tool(tool)), requireNonNull(tools.get(tool)));
  }

  /** Only a new mistake counts, so that a stored runbook never blocks a mended url. */
  private void checkCallersArgs() {
    var lines = new StringBuilder();
    var names = new TreeSet<String>();
    callers.forEach(
        (name, runbook) -> {
          Json source = runbook.current().source();
          var before = UnusedArgs.in(source, in::tool).stream().map(Mistake::at).toList();
          var mistakes = new ArrayList<>(UnusedArgs.in(source, this::tool));
          mistakes.removeIf(mistake -> before.contains(mistake.at()));
          mistakes.addAll(LostParameters.in(source, in::tool, this::tool));
          for (Mistake mistake : mistakes) {
            names.add(name);
            lines.append(
                "\nrunbook %s, at %s: %s %s"
                    .formatted(name, mistake.at(), mistake.cause(), mistake.fix()));
          }
        });
    if (!names.isEmpty()) {
      throw new ProblemException(
          409,
          "This tool would drop arguments. Change these runbooks first, or apply them with it."
              + lines,
          Map.of("runbooks", names));
    }
  }

  /** The stored write tools that stay must still fit the reads that they settle through. */
  private void checkSettledWrites() {
    var known = new KnownTools(effects, effects.keySet(), true);
    in.tools()
        .forEach(
            (name, stored) -> {
              if (replaced.isEmpty()
                  || stored.effect() != ToolEffect.WRITE
                  || tools.containsKey(name)
                  || isDeleted(Document.Kind.TOOL, name)) {
                return;
              }
              Json source = stored.current().source();
              List<Mistake> misfits = SettleMisfits.in(source, known, this::tool);
              if (!misfits.isEmpty()
                  && replaced.stream().anyMatch(it -> Settle.calls(source, it))) {
                throw new ProblemException(
                    409,
                    "The settle of tool %s would be invalid: %s Change it first, or apply it with this."
                        .formatted(name, misfits.getFirst().cause()));
              }
            });
  }

  /** A tool that does not grow is never refused, so that a runbook can be brought back within. */
  private void checkSizes() {
    runbooks.forEach(
        (name, source) -> {
          if (bytes(source, Runbook.of(source).tools(), tools) > Limits.MAX_PROGRAM_BYTES) {
            throw ProblemException.invalid(
                "Runbook %s and its tools hold more than 16 MiB together.".formatted(name));
          }
        });
    callers.forEach(
        (name, runbook) -> {
          Json source = runbook.current().source();
          long before = bytes(source, runbook.tools(), Map.of());
          if (bytes(source, runbook.tools(), tools) > Math.max(before, Limits.MAX_PROGRAM_BYTES)) {
            throw new ProblemException(
                409,
                "Runbook %s and its tools would hold more than 16 MiB together.".formatted(name));
          }
        });
  }

  private long bytes(Json runbook, Collection<String> called, Map<String, Tool> changed) {
    long bytes = runbook.size();
    for (String name : called) {
      Tool tool = changed.get(name);
      bytes += (tool != null ? tool.source() : requireNonNull(in.sourceOfTool(name))).size();
    }
    return bytes;
  }

  private void checkEffects(String name, Namespace.RunbookEntry runbook) {
    if (runbook.tools().stream().noneMatch(this::changesEffect)) {
      return;
    }
    List<Problem> problems =
        Documents.recheck(name, runbook.current().source(), effects, _ -> null);
    if (!problems.isEmpty()) {
      throw DefinitionBodies.refusal(
          409,
          "With this effect, runbook " + name + " would be invalid. Change it first.\n",
          problems);
    }
  }

  private boolean changesEffect(String tool) {
    Namespace.ToolEntry stored = in.tools().get(tool);
    return stored != null && stored.effect() != effects.get(tool);
  }

  private Change.Define change(ProposedTriggers triggers, @Nullable Claim claim) {
    var putTools = new ArrayList<Change.PutTool>();
    tools.forEach(
        (name, tool) ->
            putTools.add(
                new Change.PutTool(namespace, name, tool.source(), tool.effect(), checked(name))));
    var putRunbooks = new ArrayList<Change.PutRunbook>();
    runbooks.forEach(
        (name, source) -> {
          var called = new TreeMap<String, ToolEffect>();
          Runbook.of(source).tools().forEach(tool -> called.put(tool, effects.get(tool)));
          putRunbooks.add(
              new Change.PutRunbook(namespace, name, source, called, triggers.checkedWith(name)));
        });
    return new Change.Define(
        namespace,
        putTools,
        putRunbooks,
        in.basisOf(putTools, putRunbooks),
        triggers.puts(),
        deleted.isEmpty() ? null : deleted.stream().map(DefinitionId::toString).toList(),
        claim);
  }

  /** The digests of the runbooks that stay valid under this tool's new effect. */
  private List<String> checked(String tool) {
    return !changesEffect(tool)
        ? List.of()
        : callers.values().stream()
            .filter(runbook -> runbook.tools().contains(tool))
            .map(runbook -> runbook.current().source().digest())
            .toList();
  }
}
