// The list of messages. Names and texts come from other devices, so they enter the page only as text.

/** A deletion can be read before the own blob that it lists. */
const deletedIds = new Set();

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLTextAreaElement} */ (document.getElementById(id));
}

/**
 * Returns the message's element, unless it is deleted.
 * @param {import("../dist/types.js").StoredBlob} blob
 * @param {string} senderName
 */
export function showMessage({ id, sender, seq, data }, senderName, className = "") {
  if (deletedIds.has(id)) return undefined;
  const [item, name, text] = [document.createElement("li"), document.createElement("bdi"), document.createElement("p")];
  [name.textContent, text.textContent] = [senderName, new TextDecoder().decode(data)];
  Object.assign(item, { id, className }).append(name, text);
  // Sorrel has no order across senders, so the page stores the order in which it has first shown the messages.
  const key = `${sender}/${String(seq).padStart(16, "0")}`;
  if (!localStorage[key]) {
    localStorage.shownCount = Number(localStorage.shownCount ?? 0) + 1;
    localStorage[key] = localStorage.shownCount.padStart(16, "0");
  }
  item.dataset.order = `${localStorage[key]}/${key}`;

  const list = getElement("messages");
  const isAtEnd = list.scrollTop + list.clientHeight >= list.scrollHeight - 1;
  let previous = /** @type {HTMLElement | null} */ (list.lastElementChild);
  while (previous && String(previous.dataset.order) > item.dataset.order) {
    previous = /** @type {HTMLElement | null} */ (previous.previousElementSibling);
  }
  list.insertBefore(item, previous ? previous.nextSibling : list.firstChild);
  if (isAtEnd) list.scrollTop = list.scrollHeight;
  return item;
}

/** @param {string[]} ids */
export function removeMessages(ids) {
  for (const id of ids) {
    deletedIds.add(id);
    document.getElementById(id)?.remove();
  }
}
