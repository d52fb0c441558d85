/**
 * Bounds the bytes that wait at each stage of a call's way, and shares them among namespaces. It
 * imports nothing else of Forkline's.
 */
@NullMarked
package dev.forkline.core.room;

import org.jspecify.annotations.NullMarked;
