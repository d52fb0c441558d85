package dev.forkline.sim.lab;

/**
 * What one workflow took of the tools.
 *
 * @param calls attempts, refused and wasted ones too
 * @param hedges those made while another attempt at the same call was open
 * @param seconds how long the tools worked on them
 */
public record Usage(int calls, int hedges, double seconds) {}
