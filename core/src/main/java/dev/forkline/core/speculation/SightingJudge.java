package dev.forkline.core.speculation;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** Turns the replies to one workflow's scouts and hints into guesses, and keeps their score. */
record SightingJudge(Outlook outlook, RealPath real, FacetValues values, TrackRecord record) {

  /** Takes in a reply that has landed. */
  void follow(Prospect prospect, Sighting sighting, GuessableFacets.Links links) {
    if (sighting.hasJustEnded(outlook, prospect.step, requireNonNull(prospect.demand))) {
      report(sighting, links);
      if (prospect.holdsGuesses() && sighting.view() != null) {
        prospect.forgetGuesses();
      }
    }
  }

  /** Its step is over. Returns the tool time that it took, if need be by its step's mean. */
  double close(Prospect prospect, Sighting sighting, GuessableFacets.Links links) {
    follow(prospect, sighting, links);
    if (sighting.started() > 0 && !sighting.hasEnded()) {
      report(sighting, links);
    }
    return sighting.started() * millis(sighting, links);
  }

  private void report(Sighting sighting, GuessableFacets.Links links) {
    double share = millis(sighting, links) / links.times.timing().meanMillis();
    for (Facet facet : links.offers) {
      record.glimpses(facet, sighting.kind).ended(part(sighting, facet) != null, share);
    }
  }

  private static double millis(Sighting sighting, GuessableFacets.Links links) {
    return sighting.hasEnded() ? (double) sighting.tookMillis() : links.times.timing().meanMillis();
  }

  /** What a facet reads of the reply; null if it lacks some of that, as when nothing was found. */
  private @Nullable JsonNode part(Sighting sighting, Facet facet) {
    JsonNode view = sighting.view();
    JsonNode part = view == null || view.isNull() ? null : facet.cut(view);
    return part != null && facet.isAnsweredBy(real.scope(), part) ? part : null;
  }

  /** Adds its value to the guesses that a prospect holds for a facet. */
  void heed(Prospect prospect, Sighting sighting, Facet facet, int width) {
    JsonNode part = part(sighting, facet);
    if (part != null) {
      int value = values.of(facet, part, real.scope());
      sighting.claims[facet.rank] = new Sighting.Claim(value, prospect.oddsOf(facet, value));
      prospect.favour(facet, value, record.glimpses(facet, sighting.kind).trust(), width);
    }
  }

  /** The facet's real value has come. */
  void score(Sighting sighting, Facet facet, int outcome) {
    Sighting.Claim claim = sighting.claims[facet.rank];
    sighting.claims[facet.rank] = null;
    if (claim != null) {
      record.glimpses(facet, sighting.kind).score(claim.odds(), claim.value() == outcome);
      if (claim.value() == outcome) {
        record.takeHope();
      }
    }
  }
}
