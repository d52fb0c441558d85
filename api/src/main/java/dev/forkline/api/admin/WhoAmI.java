package dev.forkline.api.admin;

import dev.forkline.api.http.ApiAnswer;
import dev.forkline.api.http.ApiRequest;
import dev.forkline.api.http.Caller;
import dev.forkline.coordinator.catalog.Role;
import dev.forkline.coordinator.catalog.Token;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a token or a person what they may do. */
public final class WhoAmI {
  private WhoAmI() {}

  /**
   * {@code role} and {@code namespace} are those of one grant, for clients that know only tokens.
   */
  private record PersonView(
      String name,
      Role role,
      @Nullable String namespace,
      List<String> groups,
      List<GrantRoutes.View> grants) {}

  public static ApiAnswer get(ApiRequest apiRequest) {
    Caller caller = apiRequest.caller();
    Token strongest = caller.credential();
    if (!caller.isPerson()) {
      return ApiAnswer.ok(TokenRoutes.View.of(strongest, null, null));
    }
    return ApiAnswer.ok(
        new PersonView(
            caller.name(),
            strongest.role(),
            strongest.namespace(),
            caller.groups().stream().sorted().toList(),
            caller.rights().stream().map(GrantRoutes.View::of).toList()));
  }
}
