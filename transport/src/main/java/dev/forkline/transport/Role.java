package dev.forkline.transport;

/** What a node does. */
public enum Role {
  COORDINATOR,
  WORKER
}
