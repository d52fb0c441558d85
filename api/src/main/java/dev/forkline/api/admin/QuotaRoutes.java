package dev.forkline.api.admin;

import static java.util.Objects.requireNonNullElse;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.RequestFields;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.NamespaceQuota;

/** Sets and shows a namespace's quota. */
public final class QuotaRoutes {
  private static final int MOST = 100_000_000;

  private QuotaRoutes() {}

  public static ApiAnswer get(ApiRequest apiRequest) {
    return ApiAnswer.ok(requireNonNullElse(apiRequest.definitions().quota(), NamespaceQuota.NONE));
  }

  public static ApiAnswer put(ApiRequest apiRequest) {
    RequestFields body = apiRequest.body().only("max_live", "max_rate");
    Integer live = body.has("max_live") ? body.integer("max_live", 0, MOST) : null;
    Double rate = body.has("max_rate") ? body.number("max_rate", 0, MOST) : null;
    return set(apiRequest, new NamespaceQuota(live, rate));
  }

  public static ApiAnswer delete(ApiRequest apiRequest) {
    return set(apiRequest, NamespaceQuota.NONE);
  }

  private static ApiAnswer set(ApiRequest apiRequest, NamespaceQuota quota) {
    apiRequest.change(new Change.SetQuota(apiRequest.namespace(), quota));
    return get(apiRequest);
  }
}
