package dev.forkline.core.speculation;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * One meaning that a facet may have in one workflow, with a view that stands for it. {@link
 * Evaluations} makes one object for each, so values are compared by identity.
 */
final class FacetValue {
  /** What one value says about another of the same step. */
  enum Relation {
    AGREEING,
    CONTRARY,
    UNRELATED
  }

  final Facet facet;
  final JsonNode meaning;
  final JsonNode view;

  FacetValue(Facet facet, JsonNode meaning, JsonNode view) {
    this.facet = facet;
    this.meaning = meaning;
    this.view = view;
  }

  /** For two values of one facet, which different evaluations may have made. */
  boolean meansTheSameAs(FacetValue other) {
    return view.isNull() == other.view.isNull() && meaning.equals(other.meaning);
  }

  Relation relationTo(FacetValue other) {
    if (facet.step != other.facet.step) {
      return Relation.UNRELATED;
    }
    if (facet.equals(other.facet)) {
      return equals(other) ? Relation.AGREEING : Relation.CONTRARY;
    }
    if (view.isNull() || other.view.isNull()) {
      return view.isNull() && other.view.isNull() ? Relation.AGREEING : Relation.CONTRARY;
    }
    return facet.compare(meaning, other.facet, other.meaning);
  }
}
