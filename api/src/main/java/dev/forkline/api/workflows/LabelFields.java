package dev.forkline.api.workflows;

import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.core.codec.Formats;
import dev.forkline.runbook.Names;
import dev.forkline.runbook.json.HalfPairs;
import dev.forkline.runbook.model.Labels;
import dev.forkline.store.listing.Label;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Reads the labels in a request. */
public final class LabelFields {
  private LabelFields() {}

  /** The object {@code labels} of a body; empty if it is left out. */
  public static Map<String, String> read(RequestFields body) {
    Map<String, String> labels = body.texts("labels");
    if (labels.size() > Labels.MAX_COUNT) {
      throw body.wrong("labels", "may hold at most " + Labels.MAX_COUNT);
    }
    labels.forEach((name, value) -> check(body, "labels." + name, name, value));
    return labels;
  }

  /** Those that a bulk request's body asks for. */
  static List<Label> ofFilter(RequestFields body) {
    return read(body).entrySet().stream().map(it -> new Label(it.getKey(), it.getValue())).toList();
  }

  /** Every {@code label=NAME=VALUE} of the query. */
  static List<Label> ofQuery(ApiRequest apiRequest) {
    RequestFields query = apiRequest.query();
    List<String> given = apiRequest.queryValues("label").stream().distinct().toList();
    if (given.size() > Labels.MAX_COUNT) {
      throw query.wrong("label", "may be given at most " + Labels.MAX_COUNT + " times");
    }
    var labels = new ArrayList<Label>();
    for (String text : given) {
      String[] parts = text.split("=", 2);
      if (parts.length < 2) {
        throw query.wrong("label", "must be NAME=VALUE, as in label=service=cart");
      }
      check(query, "label", parts[0], parts[1]);
      labels.add(new Label(parts[0], parts[1]));
    }
    return labels;
  }

  /** An older node would drop them in silence. */
  static void requireUpgraded(ApiRequest apiRequest, String what) {
    if (apiRequest.coordinator().catalog().format() < Formats.SIXTH) {
      throw new ProblemException(503, Formats.needsUpgrade(what));
    }
  }

  private static void check(RequestFields fields, String field, String name, String value) {
    if (!Names.NAME.matcher(name).matches()) {
      throw fields.wrong(field, "must have a name that matches " + Names.NAME);
    }
    if (HalfPairs.occurIn(value)) {
      throw fields.wrong(field, "must not hold half a surrogate pair");
    }
    if (!Labels.fits(value)) {
      throw fields.wrong(
          field, "must have a value of at most " + Labels.MAX_VALUE_CHARS + " characters");
    }
  }
}
