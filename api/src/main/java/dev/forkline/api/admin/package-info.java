/**
 * The routes by which operators change the catalog and the cluster. They are rare, so each blocks a
 * virtual thread. Every change is recorded under the name of the token that made it.
 */
@NullMarked
package dev.forkline.api.admin;

import org.jspecify.annotations.NullMarked;
