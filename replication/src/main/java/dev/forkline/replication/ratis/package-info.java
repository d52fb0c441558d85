/** Fits Apache Ratis to one replica: its settings, its state machine, and how it sends. */
@NullMarked
package dev.forkline.replication.ratis;

import org.jspecify.annotations.NullMarked;
