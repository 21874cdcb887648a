// Every string enters the page through these functions, as a text node or an attribute value.

function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);
export const createSvgElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** Leaves unchanged content in place, which preserves tooltips and selections. */
export function replaceContent(id, ...children) {
  const element = document.getElementById(id);
  const replacement = fillElement(element.cloneNode(false), {}, children);
  if (!replacement.isEqualNode(element)) {
    element.replaceWith(replacement);
  }
}
