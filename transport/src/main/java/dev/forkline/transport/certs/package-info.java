/** Makes the certificates of a cluster. No running node uses this package. */
@NullMarked
package dev.forkline.transport.certs;

import org.jspecify.annotations.NullMarked;
