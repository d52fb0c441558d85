package dev.forkline.coordinator.catalog;

import java.util.UUID;

/**
 * One entry of the catalog's log. It is safe to append twice.
 *
 * @param id tells a retry from a second request for the same change
 * @param by the name of the token that asked
 */
public record Command(String id, String by, long at, Change change) {
  /** A command with a new id. */
  public static Command of(String by, long at, Change change) {
    return new Command(UUID.randomUUID().toString(), by, at, change);
  }
}
