package dev.forkline.api.http;

import dev.forkline.coordinator.catalog.Role;
import org.jspecify.annotations.Nullable;

/** Who may use a route. */
public enum RouteAccess {
  /** Needs no token. */
  NONE(null, false),
  /** Any valid token. The handler shows only what that token may see. */
  ANY(Role.READ, false),
  READ(Role.READ, true),
  SIGNAL(Role.SIGNAL, true),
  RUN(Role.RUN, true),
  APPROVE(Role.APPROVE, true),
  DEPLOY(Role.DEPLOY, true),
  ADMIN(Role.ADMIN, true),
  CLUSTER_READ(Role.READ, false),
  CLUSTER_APPROVE(Role.APPROVE, false),
  CLUSTER_ADMIN(Role.ADMIN, false);

  private final @Nullable Role role;
  private final boolean inNamespace;

  RouteAccess(@Nullable Role role, boolean inNamespace) {
    this.role = role;
    this.inNamespace = inNamespace;
  }

  /** The least role; null if no token is needed. */
  public @Nullable Role role() {
    return role;
  }

  /** Whether a token of the path's namespace will do, as well as one of the whole cluster. */
  public boolean isInNamespace() {
    return inNamespace;
  }
}
