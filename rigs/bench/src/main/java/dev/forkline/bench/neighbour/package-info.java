/**
 * {@code forkline bench neighbour}: heavy loads, each within the documented limits, and what they
 * do to a quiet namespace on the same cluster. {@code forkline bench tenants}: what many quiet
 * namespaces cost.
 */
@NullMarked
package dev.forkline.bench.neighbour;

import org.jspecify.annotations.NullMarked;
