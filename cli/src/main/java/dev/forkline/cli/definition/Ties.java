package dev.forkline.cli.definition;

import dev.forkline.runbook.file.Document;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which documents of an {@code apply} stay or go back together, by their labels.
 *
 * <p>A workflow keeps its runbook, but calls each tool as it is now. So once a changed runbook has
 * been stored, a tool that it calls can never go back: a workflow may have begun with it.
 */
final class Ties {
  private final Map<String, Set<String>> neighbours = new HashMap<>();
  private final Set<String> changedTools = new HashSet<>();
  private final Set<String> replacedTools = new HashSet<>();
  private final Set<String> changedRunbooks = new HashSet<>();
  private final Set<String> refused = new HashSet<>();

  /** {@code replaced} is false if the tool is new. */
  void addChangedTool(String name, boolean replaced) {
    String tool = StoredDefinitions.label(Document.Kind.TOOL, name);
    changedTools.add(tool);
    if (replaced) {
      replacedTools.add(tool);
    }
  }

  /** Adds a version that is or was stored. */
  void addRunbook(String name, Collection<String> tools, boolean changed) {
    String runbook = StoredDefinitions.label(Document.Kind.RUNBOOK, name);
    if (changed) {
      changedRunbooks.add(runbook);
    }
    for (String called : tools) {
      String tool = StoredDefinitions.label(Document.Kind.TOOL, called);
      neighbours.computeIfAbsent(runbook, _ -> new HashSet<>()).add(tool);
      neighbours.computeIfAbsent(tool, _ -> new HashSet<>()).add(runbook);
    }
  }

  void addRefused(Collection<String> labels) {
    refused.addAll(labels);
  }

  /** This document, and all that a chain of calls of changed tools joins to it. */
  Set<String> group(String label) {
    return group(label, changedTools);
  }

  private Set<String> group(String label, Set<String> joining) {
    var group = new HashSet<>(List.of(label));
    for (var open = new ArrayDeque<>(group); !open.isEmpty(); ) {
      String one = open.remove();
      for (String other : neighboursOf(one)) {
        if ((joining.contains(one) || joining.contains(other)) && group.add(other)) {
          open.add(other);
        }
      }
    }
    return group;
  }

  /** Whether this document's group is past going back. */
  boolean bind(String label) {
    var joining = new HashSet<>(changedTools);
    refused.stream().map(this::neighboursOf).filter(this::canGoBack).forEach(joining::removeAll);
    Set<String> group = group(label, joining);
    return !Collections.disjoint(group, replacedTools)
        && !Collections.disjoint(group, changedRunbooks);
  }

  /** A refused runbook was to change with its tools, so its tie outweighs an unchanged one's. */
  private boolean canGoBack(Set<String> tools) {
    return tools.stream()
        .filter(changedTools::contains)
        .allMatch(tool -> Collections.disjoint(neighboursOf(tool), changedRunbooks));
  }

  private Set<String> neighboursOf(String label) {
    return neighbours.getOrDefault(label, Set.of());
  }
}
