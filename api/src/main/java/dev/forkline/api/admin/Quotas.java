package dev.forkline.api.admin;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.api.http.Answer;
import dev.forkline.api.http.Exchange;
import dev.forkline.api.http.Fields;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.NamespaceQuota;

/** Sets and shows a namespace's quota. */
public final class Quotas {
  private static final int MOST = 100_000_000;

  private Quotas() {}

  public static Answer get(Exchange exchange) {
    return Answer.ok(requireNonNullElse(exchange.definitions().quota(), NamespaceQuota.NONE));
  }

  public static Answer put(Exchange exchange) {
    Fields body = exchange.body().only("max_live", "max_rate");
    Integer live = body.has("max_live") ? body.integer("max_live", 0, MOST) : null;
    Double rate = body.has("max_rate") ? body.number("max_rate", 0, MOST) : null;
    return set(exchange, new NamespaceQuota(live, rate));
  }

  public static Answer delete(Exchange exchange) {
    return set(exchange, NamespaceQuota.NONE);
  }

  private static Answer set(Exchange exchange, NamespaceQuota quota) {
    exchange.change(new Change.SetQuota(exchange.namespace(), quota));
    return get(exchange);
  }
}
