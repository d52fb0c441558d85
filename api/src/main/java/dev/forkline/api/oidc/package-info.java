/** Talks to the OpenID Connect issuer at which people sign in, and checks its JWTs. */
@NullMarked
package dev.forkline.api.oidc;

import org.jspecify.annotations.NullMarked;
