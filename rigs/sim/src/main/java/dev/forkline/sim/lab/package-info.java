/**
 * Runs the benchmark's workloads through real leaders and planners in virtual time, so that minutes
 * of traffic take seconds. It measures policy; nothing here fails but the tools' own calls.
 */
@NullMarked
package dev.forkline.sim.lab;

import org.jspecify.annotations.NullMarked;
