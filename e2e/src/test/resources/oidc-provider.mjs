// A real OpenID Connect provider with one public client. Arguments: its port, and the consoles' addresses.
// Run it in a directory that has the package oidc-provider.

import { createServer } from "node:http";
import { createRequire } from "node:module";

const { default: Provider } = await import(createRequire(`${process.cwd()}/`).resolve("oidc-provider"));
const [port, ...consoles] = process.argv.slice(2);
const GROUPS = { ana: ["on-call"], bo: ["platform"], eve: ["sales"] };

const provider = new Provider(`http://127.0.0.1:${port}`, {
  clients: [
    {
      client_id: "forkline",
      application_type: "native", // So that a redirect to loopback may have any port.
      token_endpoint_auth_method: "none",
      redirect_uris: [...consoles.map((address) => `${address}/`), "http://127.0.0.1/"],
    },
  ],
  claims: { email: ["email", "email_verified"], groups: ["groups"] },
  conformIdTokenClaims: false,
  features: { devInteractions: { enabled: false } },
  findAccount: (_, id) => ({
    accountId: id,
    claims: () => ({ sub: id, email: `${id}@example.com`, email_verified: true, groups: GROUPS[id] }),
  }),
  renderError: (context, error) => {
    context.body = error;
  },
});

/** The provider leaves its sign-in page to whoever runs it. */
async function signInPage(request, reply) {
  const { params } = await provider.interactionDetails(request, reply);
  const accountId = new URL(request.url, provider.issuer).searchParams.get("login");
  if (accountId === null) {
    reply.setHeader("Content-Type", "text/html");
    return reply.end('<form><input name="login" aria-label="Login"></form>');
  }
  if (!GROUPS[accountId]) return provider.interactionFinished(request, reply, { error: "access_denied" });
  const grant = new provider.Grant({ accountId, clientId: params.client_id });
  grant.addOIDCScope(params.scope);
  return provider.interactionFinished(request, reply, { login: { accountId }, consent: { grantId: await grant.save() } });
}

const protocol = provider.callback();
createServer((request, reply) =>
  (request.url.startsWith("/interaction/") ? signInPage : protocol)(request, reply),
).listen(port, "127.0.0.1");
