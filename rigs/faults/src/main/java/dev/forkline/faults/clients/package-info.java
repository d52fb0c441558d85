/** Clients and operators that use the public API. They record its answers and judge none. */
@NullMarked
package dev.forkline.faults.clients;

import org.jspecify.annotations.NullMarked;
