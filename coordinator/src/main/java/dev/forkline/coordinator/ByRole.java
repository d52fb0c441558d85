package dev.forkline.coordinator;

import dev.forkline.core.room.ByteBudget;
import dev.forkline.transport.Link;

/** Lets workers and coordinators share one port. */
record ByRole(Link.Handler coordinators, Link.Handler workers) implements Link.Handler {
  @Override
  public void opened(Link link) {
    handler(link).opened(link);
  }

  @Override
  public void received(Link link, byte[] message) {
    handler(link).received(link, message);
  }

  @Override
  public ByteBudget room(Link link) {
    return handler(link).room(link);
  }

  @Override
  public void received(Link link, byte[] message, ByteBudget.Reservation portion) {
    handler(link).received(link, message, portion);
  }

  @Override
  public void closed(Link link) {
    handler(link).closed(link);
  }

  private Link.Handler handler(Link link) {
    return switch (link.peer().role()) {
      case COORDINATOR -> coordinators;
      case WORKER -> workers;
    };
  }
}
