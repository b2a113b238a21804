// Builds and updates elements. Every string becomes a text node or an attribute
// value, so crawled text is never parsed as markup.

const SVG_TAGS = new Set(["svg", "path", "line", "circle"]);
// These characters are invisible, or reorder the text around them.
const CONTROL_PATTERN = /[\p{Cc}\p{Bidi_Control}\p{Zl}\p{Zp}]/gu;
const SAFE_LINK_PATTERN = /^(#\/|https?:\/\/)/;

export function escapeControls(text) {
  return text.replace(CONTROL_PATTERN, (character) => "\\u" + character.charCodeAt(0).toString(16).padStart(4, "0"));
}

/**
 * Returns an element for a selector such as "td.number". Attributes and children
 * that are null, undefined or false are omitted, and so is an href that is neither
 * a route nor an http or https URL.
 */
export function createElement(selector, ...children) {
  const [tag, ...classNames] = selector.split(".");
  const element = SVG_TAGS.has(tag) ? document.createElementNS("http://www.w3.org/2000/svg", tag) : document.createElement(tag);
  if (classNames.length > 0) element.classList.add(...classNames);
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  for (const [name, value] of Object.entries(attributes)) {
    if (isPresent(value) && (name !== "href" || SAFE_LINK_PATTERN.test(value))) {
      element.setAttribute(name, escapeControls(String(value)));
    }
  }
  element.append(...createNodes(children));
  return element;
}

function isPresent(value) {
  return value !== null && value !== undefined && value !== false;
}

function createNodes(children) {
  return children.flat(Infinity).filter(isPresent)
    .map((child) => (child instanceof Node ? child : new Text(escapeControls(String(child)))));
}

/** Makes the children of parent equal to children, keeping focus and selection where they already are. */
export function updateChildren(parent, ...children) {
  const nodes = createNodes(children);
  nodes.forEach((node, index) => {
    const existing = parent.childNodes[index];
    if (!existing) {
      parent.append(node);
    } else if (existing.nodeName !== node.nodeName) {
      existing.replaceWith(node);
    } else if (node instanceof Text) {
      if (existing.data !== node.data) existing.data = node.data;
    } else if (!existing.isEqualNode(node)) {
      updateElement(existing, node);
    }
  });
  while (parent.childNodes.length > nodes.length) parent.lastChild.remove();
}

function updateElement(existing, element) {
  for (const name of existing.getAttributeNames()) {
    if (!element.hasAttribute(name)) existing.removeAttribute(name);
  }
  for (const { name, value } of element.attributes) {
    if (existing.getAttribute(name) !== value) existing.setAttribute(name, value);
  }
  // The value attribute stops having an effect once the user has typed.
  if (existing instanceof HTMLInputElement && existing.value !== element.value) existing.value = element.value;
  updateChildren(existing, [...element.childNodes]);
}
