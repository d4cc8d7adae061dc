// Formats values, and creates elements. Text always goes through textContent.

export function formatCount(count) {
  return count.toLocaleString("en-US");
}

export function formatSize(byteCount) {
  const exponent = Math.min(4, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return exponent === 0 ? `${byteCount} B` : `${(byteCount / 1024 ** exponent).toFixed(1)} ${"KMGT"[exponent - 1]}B`;
}

export function formatMillis(millis) {
  if (millis < 1000) {
    return `${millis.toFixed(millis < 10 ? 1 : 0)} ms`;
  }
  return millis < 120_000 ? `${(millis / 1000).toFixed(1)} s` : `${Math.round(millis / 60_000)} min`;
}

export function formatStateCounts(countsByState) {
  return Object.entries(countsByState)
    .map(([state, count]) => `${formatCount(count)} ${state.toLowerCase()}`)
    .join(", ");
}

export function createElement(tagName, className, text = "") {
  return Object.assign(document.createElement(tagName), { className, textContent: text });
}

/** Leaves an unchanged element alone, so that a refresh keeps the user's text selection. */
export function setText(parent, selector, text) {
  const element = parent.querySelector(selector);
  if (element.textContent !== text) {
    element.textContent = text;
  }
  return element;
}

export function showError(element, message) {
  element.hidden = !message;
  element.textContent = message ?? "";
}

/** Shows `list` only while it has `texts`. */
export function showList(list, texts) {
  list.hidden = texts.length === 0;
  if (list.textContent !== texts.join("")) {
    list.replaceChildren(...texts.map((text) => createElement("li", "", text)));
  }
}
