/** One seed's time, chance and choice of faults. Nothing else in a simulation may vary. */
@NullMarked
package dev.forkline.sim.world;

import org.jspecify.annotations.NullMarked;
