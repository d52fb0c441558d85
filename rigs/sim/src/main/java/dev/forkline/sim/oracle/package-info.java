/**
 * Holds a simulation against the contract as it runs. It sees what clients, tools and the log see,
 * and never a leader's memory. It imports nothing from the leader's package.
 */
@NullMarked
package dev.forkline.sim.oracle;

import org.jspecify.annotations.NullMarked;
