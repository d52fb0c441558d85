package dev.forkline.transport;

/** What a node does. */
public enum NodeRole {
  COORDINATOR,
  WORKER
}
