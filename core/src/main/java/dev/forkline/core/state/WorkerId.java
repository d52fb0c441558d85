package dev.forkline.core.state;

/** One life of a worker. A restarted worker keeps its name and takes a new incarnation. */
public record WorkerId(String name, String incarnation) {}
