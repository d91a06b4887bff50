"use strict";

// Server text is inserted only as text nodes, never as markup.

const POLL_INTERVAL_MS = 1000;
const CHART_POINT_COUNT = 120;
// Each state has a symbol, so that the grid does not depend on color.
const DISK_SYMBOLS = { healthy: "", slow: "S", full: "F", healing: "H", "catching-up": "C", offline: "×", unreachable: "?" };
const chartValues = { "page-rate-chart": [], "latency-chart": [] };

const getElement = (id) => document.getElementById(id);

function setText(id, text) {
  getElement(id).textContent = text;
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createRow(cells) {
  return createElement("tr", {}, ...cells.map((text) => createElement("td", {}, text)));
}

function createDiskCell(state, title) {
  return createElement("div", { className: `disk ${state}`, title }, DISK_SYMBOLS[state] ?? "?");
}

function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(byteCount, 1)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(1)} ${units[exponent]}`;
}

function formatUptime(seconds) {
  const [unit, length] = [["d", 86400], ["h", 3600], ["min", 60]].find(([, length]) => seconds >= length) ?? ["s", 1];
  return `${Math.floor(seconds / length)} ${unit}`;
}

const formatPercent = (fraction) => `${(100 * fraction).toFixed(1)}%`;
const formatMilliseconds = (seconds) => (1000 * seconds).toFixed(1);
const formatCount = (count) => Math.round(count).toLocaleString("en-US");

function getDisplayState(disk) {
  if (disk.state !== "healthy") return disk.state;
  if (disk.full) return "full";
  return disk.slow ? "slow" : "healthy";
}

function appendChartValue(id, value) {
  const values = (chartValues[id] = [...chartValues[id], value].slice(-CHART_POINT_COUNT));
  const maximum = Math.max(...values) || 1;
  const step = (CHART_POINT_COUNT - 1) / Math.max(values.length - 1, 1);
  const points = values.map((value, index) => `${index * step},${30 - (28 * value) / maximum}`);
  getElement(id).firstElementChild.setAttribute("points", points.join(" "));
}

function renderCards({ sets, parity, capacity, listing }) {
  const weakest = sets.reduce((a, b) => (b.fault_tolerance < a.fault_tolerance ? b : a));
  setText("tolerance", `${Math.max(weakest.fault_tolerance, 0)} of ${parity} disks`);
  setText("tolerance-detail", weakest.fault_tolerance === parity ? "in every set" : `lowest in set ${weakest.index}`);
  const usedBytes = capacity.total_bytes - capacity.free_bytes;
  setText("capacity", formatPercent(usedBytes / (capacity.total_bytes || 1)));
  setText("capacity-detail", `${formatBytes(usedBytes)} of ${formatBytes(capacity.total_bytes)}`);
  const reasons = Object.entries(listing.fallbacks_by_reason).map(([reason, count]) => `${reason} ${formatCount(count)}`);
  setText("hit-rate", listing.cache_pages + listing.walk_pages > 0 ? formatPercent(listing.hit_rate) : "no pages");
  setText("fallbacks", reasons.length > 0 ? `fallbacks ${formatPercent(listing.fallback_rate)}: ${reasons.join(", ")}` : "no fallbacks");
  setText("page-rate", formatCount(listing.pages_per_second));
  setText("latency", listing.page_p99_seconds > 0
    ? `${formatMilliseconds(listing.page_p50_seconds)} / ${formatMilliseconds(listing.page_p99_seconds)} ms` : "idle");
  appendChartValue("page-rate-chart", listing.pages_per_second);
  appendChartValue("latency-chart", listing.page_p99_seconds);
}

function renderSets(sets) {
  getElement("sets").replaceChildren(...sets.map((set) => createElement("div", { className: "set" },
    createElement("span", {}, `set ${set.index}`),
    ...set.disks.map((disk) => createDiskCell(getDisplayState(disk), `${disk.node} ${disk.path}: ${getDisplayState(disk)}`)),
    createElement("span", {}, set.health === "unavailable" ? "no quorum" : `may lose ${Math.max(set.fault_tolerance, 0)}`))));
  const notableDisks = sets.flatMap((set) => set.disks).filter((disk) => disk.state !== "healthy" || disk.detail);
  getElement("attention").hidden = notableDisks.length === 0;
  getElement("disks").replaceChildren(...notableDisks.map((disk) =>
    createRow([disk.set, disk.index, disk.node, disk.path, getDisplayState(disk), disk.detail ?? ""])));
}

function renderNodes(nodes) {
  getElement("nodes").replaceChildren(...nodes.map((node) => createRow(node.error
    ? [node.name, node.endpoint, node.error, "", "", ""]
    : [node.name, node.endpoint, node.ready ? "ready" : "not ready", node.version, formatUptime(node.uptime_seconds), formatBytes(node.resident_bytes)])));
}

function renderStatus(status) {
  Object.assign(getElement("health"), { textContent: status.health, className: `badge ${status.health}` });
  const readyCount = status.nodes.filter((node) => node.ready).length;
  setText("summary", `${readyCount} of ${status.nodes.length} nodes ready, ` +
    `${status.sets.length} × (${status.set_size - status.parity} data + ${status.parity} parity) disks`);
  setText("updated", `updated ${new Date(status.time).toLocaleTimeString()}`);
  renderCards(status);
  renderSets(status.sets);
  renderNodes(status.nodes);
}

async function pollStatus() {
  let failure = "";
  try {
    const response = await fetch(location.href, { headers: { Accept: "application/json" }, signal: AbortSignal.timeout(30000) });
    if (!response.ok) throw new Error(await response.text());
    renderStatus(await response.json());
  } catch (error) {
    failure = `The data below is out of date: ${error.message}`;
    Object.assign(getElement("health"), { textContent: "unknown", className: "badge unreachable" });
  }
  Object.assign(getElement("error"), { textContent: failure, hidden: failure === "" });
  document.body.classList.toggle("stale", failure !== "");
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("legend").append(...Object.keys(DISK_SYMBOLS).map((state) => createElement("li", {}, createDiskCell(state, state), state)));
pollStatus();
