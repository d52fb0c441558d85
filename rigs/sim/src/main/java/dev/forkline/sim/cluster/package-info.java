/**
 * Simulated shells, log, network and tools around the production leader, planner, guard and desk.
 * Each does the worst that its real counterpart is allowed to.
 */
@NullMarked
package dev.forkline.sim.cluster;

import org.jspecify.annotations.NullMarked;
