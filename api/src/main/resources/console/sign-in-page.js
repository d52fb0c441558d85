import { checkToken, Problem, send } from "./api.js";
import { h, update } from "./dom.js";
import { goToIssuer } from "./issuer.js";
import { signIn } from "./session.js";
import { button, field, note } from "./widgets.js";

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

  const withToken = h("button", "primary", "Sign in");
  const label = field("Token", secret);
  /** @param {Error} error */
  const showFailure = (error) => update(failure, error.message);
  send("GET", "/v1/sign-in").then(({ issuer }) => {
    if (!issuer) return;
    const go = () => goToIssuer(lasting.checked).catch(showFailure);
    const atIssuer = button(`Sign in at ${new URL(issuer).host}`, go, "primary");
    label.before(atIssuer, note("Or use a token:"));
    withToken.className = "";
    if (!secret.value) atIssuer.focus();
  }, showFailure);

  const form = h(
    "form",
    { className: "card", onsubmit },
    h("h1", "brand", h("img", { src: "/console/logo.svg", alt: "" }), "Sign in to Forkline"),
    label,
    h("label", "choice", lasting, "Stay signed in on this device"),
    failure,
    withToken,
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
