import { checkToken, Problem } from "./api.js";
import { h, update } from "./dom.js";
import { signIn } from "./session.js";
import { field, note } from "./widgets.js";

const UNKNOWN = "This cluster does not know that token.";

/** @param {string} [whySignedOut] */
export function signInPage(whySignedOut) {
  const secret = h("input", { type: "password", required: true, autocomplete: "current-password" });
  const lasting = h("input", { type: "checkbox" });
  const failure = h("p", { className: "failure", role: "alert" }, whySignedOut);

  /** @param {Event} event */
  async function onsubmit(event) {
    event.preventDefault();
    const token = secret.value.trim();
    try {
      if (!/^[ -~]+$/.test(token)) throw new Problem(401, "A header cannot carry it.");
      await checkToken(token);
      signIn(token, lasting.checked);
    } catch (error) {
      update(failure, error instanceof Problem && error.status !== 401 ? error.message : UNKNOWN);
    }
  }

  const form = h(
    "form",
    { className: "card", onsubmit },
    h("h1", "brand", h("img", { src: "/console/logo.svg", alt: "" }), "Sign in to Forkline"),
    field("Token", secret),
    h("label", "choice", lasting, "Stay signed in on this device"),
    failure,
    h("button", "primary", "Sign in"),
    note(
      "An admin makes a token with ",
      h("code", {}, "forkline token create"),
      ". A local cluster's is in its ",
      h("code", {}, "cluster.json"),
      ".",
    ),
  );
  return h("main", "sign-in", form);
}
