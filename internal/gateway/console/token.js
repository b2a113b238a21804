// The form that replaces the page while the gateway asks for a token.

import { getToken, storeToken } from "./api.js";

const form = document.getElementById("token-form");
const input = document.getElementById("token-input");

export function renderTokenForm(isVisible) {
  const wasHidden = form.hidden;
  form.hidden = !isVisible;
  // Behind a proxy without TLS, the token would cross the network in clear text.
  input.disabled = !isSecureContext;
  document.getElementById("token-message").textContent = !isSecureContext ? "Open the console through HTTPS to enter a token."
    : getToken() ? "The gateway does not know that token." : "Paste the content of read.token. It is kept until this tab is closed.";
  if (isVisible && wasHidden) input.focus();
}

/** Calls listener after each new token. */
export function addTokenListener(listener) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    storeToken(input.value.trim());
    form.reset();
    listener();
  });
}
