/** Makes the certificates of a cluster, and keeps those of a running node up to date. */
@NullMarked
package dev.forkline.transport.certs;

import org.jspecify.annotations.NullMarked;
