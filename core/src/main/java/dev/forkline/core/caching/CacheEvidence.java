package dev.forkline.core.caching;

import dev.forkline.runbook.Json;
import dev.forkline.runbook.tool.Tool;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one coordinator knows of the tools that are read by GET. Coordinators pass on their
 * findings, and one that has missed some makes its own. Thread-safe.
 */
public final class CacheEvidence {
  /** Past this many definitions, the one that was used longest ago must be probed again. */
  private static final int MAX_TOOLS = 16_384;

  private static final int MAX_NEWS = 1_024;

  private record Name(String namespace, String tool) {}

  private final SequencedMap<Name, ToolFindings> tools = new LinkedHashMap<>(16, 0.75f, true);
  private final List<Finding> news = new ArrayList<>();

  /** Why a cache keeps this tool's reads from starting early, or null if none does. */
  public @Nullable NotEarly objection(String namespace, Tool tool) {
    if (tool.mayBeCached()) {
      return NotEarly.declaredBy(tool);
    } else if (!tool.needsCacheBuster()) {
      return null;
    }
    synchronized (this) {
      ToolFindings known = tools.get(new Name(namespace, tool.digest()));
      return known == null ? NotEarly.UNTRIED : known.objection();
    }
  }

  /** An early call relies on the evidence, which thereby wears out. */
  public synchronized void reliedOn(String namespace, Tool tool, long now) {
    of(namespace, tool.digest()).reliedOn(now);
  }

  /** A call in its turn has just had this reply. Returns the probe to make of it, if one is due. */
  public @Nullable Comparison probe(
      String namespace, Tool tool, long buster, Json args, Json reply, long tookMillis, long now) {
    synchronized (this) {
      if (!of(namespace, tool.digest()).isDueAProbe(now)) {
        return null;
      }
    }
    var probe = new Comparison(namespace, tool.digest(), buster, args, reply, tookMillis, now);
    synchronized (this) {
      ToolFindings known = of(namespace, tool.digest());
      if (!known.hasUseFor(probe.plain)) {
        return null;
      }
      known.began(now);
      return probe;
    }
  }

  /** A probe is over, with no finding if a call of it could not leave. */
  public synchronized void ended(Comparison probe, @Nullable Finding finding) {
    ToolFindings known = of(probe.namespace, probe.tool);
    known.ended(probe.startedAt);
    if (finding != null) {
      tell(known.timedByItsReply(finding));
    }
  }

  /** An early call has met a cache, which is new or keeps only some replies. */
  public synchronized void metACache(String namespace, String tool, long now) {
    if (of(namespace, tool).objection() != NotEarly.CACHED) {
      tell(new Finding(namespace, tool, 0, now, Finding.Kind.CACHED, 0, false, 0, 0));
    }
  }

  private void tell(Finding finding) {
    if (of(finding.namespace(), finding.tool()).add(finding) && news.size() < MAX_NEWS) {
      news.add(finding);
    }
  }

  private ToolFindings of(String namespace, String tool) {
    if (tools.size() > MAX_TOOLS) {
      tools.pollFirstEntry();
    }
    return tools.computeIfAbsent(new Name(namespace, tool), _ -> new ToolFindings());
  }

  /** This node's own findings since the last call, for the others to {@link #absorb}. */
  public synchronized List<Finding> takeNews() {
    List<Finding> taken = List.copyOf(news);
    news.clear();
    return taken;
  }

  public synchronized void absorb(List<Finding> findings) {
    findings.forEach(finding -> of(finding.namespace(), finding.tool()).add(finding));
  }

  public synchronized List<Finding> all() {
    return tools.values().stream().flatMap(known -> known.all().stream()).toList();
  }

  public synchronized void forget(Predicate<String> namespaces) {
    tools.keySet().removeIf(name -> namespaces.test(name.namespace()));
  }
}
