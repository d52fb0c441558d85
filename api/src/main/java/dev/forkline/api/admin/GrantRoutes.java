package dev.forkline.api.admin;

import static java.util.Objects.requireNonNull;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiLimits;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.ProblemException;
import dev.forkline.api.http.RequestFields;
import dev.forkline.api.oidc.Person;
import dev.forkline.coordinator.catalog.Change;
import dev.forkline.coordinator.catalog.Grant;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.catalog.Token;
import dev.forkline.coordinator.catalog.TokenTable;
import java.time.Instant;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gives roles to groups of people, in the path's namespace or in the whole cluster. */
public final class GrantRoutes {
  private static final Pattern CURSOR = Pattern.compile("[\\w:-]{1,1500}");

  private GrantRoutes() {}

  record View(
      String group,
      Role role,
      @Nullable String namespace,
      String createdBy,
      Instant createdAt,
      @Nullable Boolean restored) {
    static View of(Token kept) {
      return new View(
          requireNonNull(Grant.of(kept)).group(),
          kept.role(),
          kept.namespace(),
          kept.by(),
          Instant.ofEpochMilli(kept.at()),
          kept.restored());
    }

    private String cursor() {
      return new Grant(group, namespace).tokenName();
    }
  }

  public static ApiAnswer list(ApiRequest apiRequest) {
    String scope = apiRequest.scope();
    TokenTable tokens = apiRequest.catalog().tokenTable();
    return NamePages.answer(
        apiRequest.query(),
        CURSOR,
        "grants",
        ApiLimits.MAX_PAGE_ITEMS,
        after ->
            Grant.after(after, tokens)
                .filter(kept -> scope == null || scope.equals(kept.namespace()))
                .map(View::of),
        View::cursor);
  }

  public static ApiAnswer put(ApiRequest apiRequest) {
    RequestFields body = apiRequest.body().only("role");
    Role role = body.choice("role", Role.class);
    if (role == Role.WORKER) {
      throw body.wrong("role", "worker is only for tokens");
    }
    String group = group(apiRequest);
    String scope = apiRequest.scope();
    boolean created = apiRequest.change(new Change.SetGrant(group, scope, role));
    Token kept = apiRequest.catalog().tokenTable().named(new Grant(group, scope).tokenName());
    if (kept == null) {
      throw new ProblemException(409, "The grant was made, and has since been taken back.");
    }
    return ApiAnswer.put(created, View.of(kept));
  }

  public static ApiAnswer delete(ApiRequest apiRequest) {
    apiRequest.change(new Change.SetGrant(group(apiRequest), apiRequest.scope(), null));
    return ApiAnswer.NO_CONTENT;
  }

  private static String group(ApiRequest apiRequest) {
    String group = apiRequest.path("group");
    if (!Person.NAME.matcher(group).matches()) {
      throw ProblemException.invalid(
          "A group's name has 1 to 256 characters, and no control character.");
    }
    return group;
  }
}
