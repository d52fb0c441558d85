// Asks before anything is changed.

import { Problem } from "./api.js";
import { h, update } from "./dom.js";
import { refreshNow } from "./live.js";
import { button } from "./widgets.js";

/**
 * What the dialog shows is fixed when it opens, so a workflow that moves on meanwhile gets a refusal
 * from the API, and never a decision that was meant for another step.
 * @param {{title: string, body: Child, verb: string, danger?: boolean, act: () => Promise<unknown>}} question
 */
export function ask({ title, body, verb, danger, act }) {
  const failure = h("p", { className: "failure", role: "alert" });
  const submit = h("button", danger ? "danger" : "primary", verb);
  const back = button("Go back", () => dialog.close());

  /** What has been sent cannot be taken back, and its answer must be seen. @param {boolean} sending */
  function setSending(sending) {
    submit.disabled = sending;
    back.disabled = sending;
  }

  /** A browser lets no page refuse a second Escape. */
  const onclose = () => (back.disabled && dialog.isConnected ? dialog.showModal() : dialog.remove());

  /** @param {Event} event */
  async function onsubmit(event) {
    event.preventDefault();
    setSending(true);
    update(failure);
    try {
      await act();
      dialog.close();
    } catch (error) {
      const unknown = error instanceof Problem && error.passing;
      update(failure, error instanceof Error && error.message, unknown && " It may have taken effect all the same.");
    } finally {
      setSending(false);
      refreshNow();
    }
  }

  /** @type {HTMLDialogElement} */
  const dialog = h(
    "dialog",
    { "aria-labelledby": "question", onclose },
    h("form", { onsubmit }, h("h2", { id: "question" }, title), body, failure, h("div", "actions", back, submit)),
  );
  document.body.append(dialog);
  dialog.showModal();
}
