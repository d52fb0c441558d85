// Signing in at the cluster's OpenID Connect issuer. The coordinator speaks OAuth, and the tab keeps the state.

import { checkToken, Problem, send } from "./api.js";
import { signIn } from "./session.js";

const KEY = "forkline-sign-in";
const REDIRECT = `${location.origin}/`;

/** Leaves the page. @param {boolean} lasting whether the sign-in outlives the tab */
export async function goToIssuer(lasting) {
  const { url, state, verifier } = await send("POST", "/v1/sign-in", { redirect_uri: REDIRECT });
  sessionStorage.setItem(KEY, JSON.stringify({ state, verifier, lasting, page: location.hash }));
  location.assign(url);
}

export function isBackFromIssuer() {
  return new URLSearchParams(location.search).has("state");
}

/** Signs in with the code in the address, and goes on to the page that was first asked for. */
export async function finishSignIn() {
  const answer = new URLSearchParams(location.search);
  const begun = JSON.parse(sessionStorage.getItem(KEY) ?? "{}");
  sessionStorage.removeItem(KEY);
  history.replaceState(null, "", `/${begun.page ?? ""}`);
  // Otherwise a link could sign its reader in as someone else.
  if (answer.get("state") !== begun.state) throw new Problem(400, "This tab did not begin that sign-in. Try again.");
  const code = answer.get("code");
  if (!code)
    throw new Problem(400, `The sign-in was refused: ${answer.get("error_description") ?? answer.get("error")}`);
  const { token } = await send("POST", "/v1/sign-in/token", { code, verifier: begun.verifier, redirect_uri: REDIRECT });
  await checkToken(token);
  signIn(token, begun.lasting);
}
