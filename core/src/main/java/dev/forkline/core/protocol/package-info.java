/**
 * What clients, leaders and workers say to each other. Any message may be lost, late, doubled or
 * overtaken; that costs time and never a right answer.
 */
@NullMarked
package dev.forkline.core.protocol;

import org.jspecify.annotations.NullMarked;
