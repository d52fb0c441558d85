package dev.forkline.coordinator.catalog;

/** What a token may do. Each role includes those before it. */
public enum Role {
  READ,
  RUN,
  APPROVE,
  ADMIN;

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }
}
