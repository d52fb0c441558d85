package dev.forkline.core.speculation;

import com.fasterxml.jackson.databind.JsonNode;
import dev.forkline.core.protocol.Version;
import dev.forkline.core.state.Glimpse;
import dev.forkline.runbook.Json;
import dev.forkline.runbook.model.Demand;
import dev.forkline.runbook.model.Step;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The scout or the hint that was asked for one {@link Prospect}, and what it has seen. */
final class Sighting {
  /** A facet's value by this sighting, and the odds that it had without. */
  record Claim(int value, double odds) {}

  final Glimpse kind;
  final List<Version> versions;

  /** By the facet's rank, those that have yet to be scored. */
  final @Nullable Claim[] claims;

  private @Nullable JsonNode view;
  private boolean ended;
  private int started;
  private long tookMillis;

  Sighting(Glimpse kind, List<Version> versions, int facets) {
    this.kind = kind;
    this.versions = versions;
    claims = new @Nullable Claim[facets];
  }

  /** Looks at its calls. Returns true once, when they have ended. */
  boolean hasJustEnded(Outlook outlook, Step step, Demand.Calls demand) {
    if (ended) {
      return false;
    }
    var outputs = new ArrayList<Json>(versions.size());
    int tried = 0;
    for (Version version : versions) {
      Outlook.Call call = outlook.call(version);
      if (call != null && call.tries() > 0) {
        tried++;
        tookMillis = Math.max(tookMillis, call.tookMillis());
        ended |= call.output() == null && call.open() == 0;
        if (call.output() != null) {
          outputs.add(call.output());
        }
      }
    }
    started = Math.max(started, tried);
    if (outputs.size() == versions.size()) {
      view = step.view(Result.joined(demand, outputs));
      ended = true;
    }
    return ended;
  }

  /** Null unless all its calls have been answered. */
  @Nullable JsonNode view() {
    return view;
  }

  boolean hasEnded() {
    return ended;
  }

  /** How many of its calls the guard has let through. */
  int started() {
    return started;
  }

  long tookMillis() {
    return tookMillis;
  }
}
