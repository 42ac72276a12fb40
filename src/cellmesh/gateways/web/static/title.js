// The tab's title: the alarms, the unread counts and the node.

const parts = { alarms: "", unread: "", name: "cellmesh" };

export function updateTitle(changes) {
  Object.assign(parts, changes);
  const title = [parts.alarms, parts.unread, parts.name].filter(Boolean).join(" ");
  if (document.title !== title) document.title = title;
}
