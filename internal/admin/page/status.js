"use strict";

// Server text is inserted only as text nodes, never as markup.

const POLL_INTERVAL_MS = 500;
// A status takes 1 s, or 3 s while some other node does not answer.
const STALE_TIMEOUT_MS = 5000;
// An answer may be as old as its request, so a slower one cannot show that the page is current.
const MAX_ANSWER_AGE_MS = STALE_TIMEOUT_MS - POLL_INTERVAL_MS;
const FETCH_TIMEOUT_MS = 15000;
// Clients back off after a refusal, so single samples can miss an overload.
const OVERLOAD_DISPLAY_MS = 5000;
const MAX_ACCOUNT_ROWS = 25;
const NODE_NAME = document.body.dataset.node;
const CHART_POINT_COUNT = 120;
// Each state has a symbol, so that the grid does not depend on color.
const DISK_SYMBOLS = { healthy: "", slow: "S", full: "F", healing: "H", "no-quorum": "Q", "catching-up": "C", offline: "×", unreachable: "?" };
const chartValues = { "page-rate-chart": [], "latency-chart": [] };

const getElement = (id) => document.getElementById(id);

// updateChildren makes the children of parent equal to replacements. It changes only what differs, so that
// selected text and open tooltips outlast a refresh. A child with a data-key is matched by that key.
function updateChildren(parent, replacements) {
  const getKey = (node) => node.dataset?.key;
  const keys = new Set(replacements.map(getKey));
  [...parent.childNodes].filter((child) => getKey(child) && !keys.has(getKey(child))).forEach((child) => child.remove());
  replacements.forEach((replacement, index) => {
    const current = parent.childNodes[index];
    if (current?.nodeName !== replacement.nodeName || getKey(current) !== getKey(replacement)) {
      parent.insertBefore(replacement, current ?? null);
    } else if (current.nodeType === Node.TEXT_NODE) {
      updateTextNode(current, replacement.data);
    } else {
      for (const { name, value } of replacement.attributes) {
        if (current.getAttribute(name) !== value) current.setAttribute(name, value);
      }
      updateChildren(current, [...replacement.childNodes]);
    }
  });
  while (parent.childNodes.length > replacements.length) parent.lastChild.remove();
}

function updateTextNode(node, text) {
  let sharedLength = 0;
  while (sharedLength < text.length && node.data[sharedLength] === text[sharedLength]) sharedLength++;
  if (node.data !== text) node.replaceData(sharedLength, node.length, text.slice(sharedLength));
}

function setText(id, text) {
  updateChildren(getElement(id), [document.createTextNode(text)]);
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

// setRows fills a table body. The first keyLength cells of a row identify it.
function setRows(id, keyLength, rows) {
  const headings = getElement(id).parentElement.tHead.rows[0].cells;
  updateChildren(getElement(id), rows.map((values) => {
    const row = document.createElement("tr");
    row.dataset.key = JSON.stringify(values.slice(0, keyLength));
    values.forEach((textContent, index) => {
      Object.assign(row.insertCell(), { textContent }).dataset.label = headings[index].textContent;
    });
    return row;
  }));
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

function renderStorageCards({ sets, parity, capacity }) {
  const weakest = sets.reduce((a, b) => (b.fault_tolerance < a.fault_tolerance ? b : a));
  setText("tolerance", weakest.switching ? "switching" : `${Math.max(weakest.fault_tolerance, 0)} of ${parity} disks`);
  setText("tolerance-detail", weakest.fault_tolerance === parity ? "in every set" : `lowest in set ${weakest.index}`);
  const usedBytes = capacity.total_bytes - capacity.free_bytes;
  setText("capacity", formatPercent(usedBytes / (capacity.total_bytes || 1)));
  setText("capacity-detail", `${formatBytes(usedBytes)} of ${formatBytes(capacity.total_bytes)}`);
}

function renderRackCard(racks) {
  getElement("racks").hidden = !racks;
  if (!racks) return;
  setText("rack-tolerance", racks.fault_tolerance === undefined ? "unknown" : `${racks.fault_tolerance}`);
  getElement("rack-tolerance").classList.toggle("failing", !racks.fault_tolerance);
  setText("rack-detail", racks.detail ?? "whichever they are");
}

function renderListingCards({ health, listing }) {
  const reasons = Object.entries(listing.fallbacks_by_reason).map(([reason, count]) => `${reason} ${formatCount(count)}`);
  const fallbacks = reasons.length > 0 ? `${formatPercent(listing.fallback_rate)} fallbacks (${reasons.join(", ")})` : "no fallbacks";
  const isProxied = listing.proxied_pages_per_second > 0;
  setText("hit-rate", listing.pages_per_second > 0 ? formatPercent(listing.recent_hit_rate) : isProxied ? "at the proxies" : "no pages");
  setText("fallback-rate", `${formatCount(listing.fallbacks_per_second)} fallbacks a second`);
  getElement("fallback-rate").classList.toggle("failing", listing.fallbacks_per_second > 0);
  setText("fallbacks", listing.cache_pages + listing.walk_pages > 0 ? `since the nodes started: ${formatPercent(listing.hit_rate)}, ${fallbacks}` : "");

  const pageRate = listing.pages_per_second + listing.proxied_pages_per_second;
  const isFailing = listing.recent_failures || health === "unavailable";
  const details = [
    isProxied && `${formatCount(listing.proxied_pages_per_second)} from proxies`,
    listing.failures_per_second > 0 ? `${formatCount(listing.failures_per_second)} failed a second` : listing.recent_failures && "recent listings failed",
  ];
  setText("page-rate", formatCount(pageRate));
  setText("page-rate-detail", details.filter(Boolean).join(", "));
  getElement("page-rate-detail").classList.toggle("failing", listing.recent_failures);

  let latency = pageRate > 0 ? "at the proxies" : "idle";
  if (listing.page_p99_seconds > 0) latency = `${formatMilliseconds(listing.page_p50_seconds)} / ${formatMilliseconds(listing.page_p99_seconds)} ms`;
  else if (isFailing) latency = "listings fail";
  setText("latency", latency);
  getElement("latency").classList.toggle("failing", isFailing && listing.page_p99_seconds === 0);
  appendChartValue("page-rate-chart", pageRate);
  appendChartValue("latency-chart", listing.page_p99_seconds);
}

function renderSets(sets) {
  updateChildren(getElement("sets"), sets.map((set) => createElement("div", { className: "set" },
    createElement("span", {}, `set ${set.index}`),
    set.health === "unavailable"
      ? createElement("span", { className: "tolerance failing" }, "no quorum")
      : createElement("span", { className: "tolerance" }, set.switching ? "switching" : `may lose ${Math.max(set.fault_tolerance, 0)}`),
    createElement("div", {}, ...set.disks.map((disk) => createDiskCell(getDisplayState(disk), `${disk.node} ${disk.path}: ${getDisplayState(disk)}`))))));
  const notableDisks = sets.flatMap((set) => set.disks).filter((disk) => disk.state !== "healthy" || disk.detail);
  const hasFailed = (disk) => disk.state === "offline" || disk.state === "unreachable";
  notableDisks.sort((a, b) => hasFailed(b) - hasFailed(a));
  getElement("attention").hidden = notableDisks.length === 0;
  setRows("disks", 2, notableDisks.map((disk) => [disk.set, disk.index, disk.node, disk.path, getDisplayState(disk), disk.detail ?? ""]));
}

function renderMove(move) {
  const notes = [];
  if (move?.draining_nodes?.length) notes.push(`Still draining: ${move.draining_nodes.join(", ")}.`);
  if (move?.removed_nodes?.length) notes.push(`May be switched off: ${move.removed_nodes.join(", ")}.`);
  getElement("move").hidden = !move;
  setText("move-summary", move?.summary ?? "");
  setText("move-nodes", notes.join(" "));
  // Only the copies have a known size. A bar without a value shows that the later stages are still running.
  const bar = Object.assign(getElement("move-progress"), { hidden: move?.stage === "idle" });
  if (move?.copied_fraction < 1) bar.value = move.copied_fraction;
  else bar.removeAttribute("value");
}

const describeKey = ({ access_key, description }) => (description ? `${description} (${access_key})` : access_key || "(not authenticated)");

// renderAccounts takes the accounts and the totals of the keys, the busiest first.
function renderAccounts(accounts) {
  getElement("traffic").hidden = accounts.length === 0;
  const busiestRate = accounts[0]?.last_second.requests;
  setText("busiest-key", busiestRate > 0 ? `Busiest: ${describeKey(accounts[0])}, with ${formatCount(busiestRate)} requests a second` : "No requests in the last second");
  const rows = accounts.slice(0, MAX_ACCOUNT_ROWS).map(({ access_key, description, bucket, last_second: rate, total }) => [
    access_key || "(not authenticated)", description ?? "", bucket, ...[rate.requests, rate.pages, rate.errors].map(formatCount),
    formatBytes(rate.received_bytes), formatBytes(rate.sent_bytes), formatCount(total.requests), formatCount(total.errors)]);
  // The rows are ordered by key, so that they do not move while someone reads or selects them.
  setRows("accounts", 3, rows.sort());
  setText("traffic-detail", accounts.length > rows.length ? `The busiest ${rows.length} of ${accounts.length}; "shardwalk top --once" prints all.` : "");
}

function renderNodes(nodes) {
  const describeNode = (node) => (node.rack ? `${node.name} (${node.rack})` : node.name);
  setRows("nodes", 1, nodes.map((node) => node.error
    ? [describeNode(node), node.endpoint, node.error, "", "", ""]
    : [describeNode(node), node.endpoint, node.ready ? "ready" : "not ready", node.version, formatUptime(node.uptime_seconds), formatBytes(node.resident_bytes)]));
}

function setHealth(text, className) {
  setText("health", text);
  getElement("health").className = `badge ${className}`;
}

// setStaleReason marks the page as stale, or as current if reason is empty.
function setStaleReason(reason) {
  setText("error", reason && `This page is stale, and the data below is out of date: ${reason}`);
  getElement("error").hidden = !reason;
  document.body.classList.toggle("stale", Boolean(reason));
  if (reason) setHealth("stale", "unreachable");
}

function reportSilentNode() {
  setStaleReason(`${NODE_NAME} (${location.host}) does not answer. Run "shardwalk status --link" for a link to another node.`);
}

let measureTimeSinceOverload = () => Infinity;

function renderOverload(overload) {
  if (overload) {
    measureTimeSinceOverload = startStopwatch();
    setText("overload", `The cluster is overloaded by ${describeKey(overload)}: ${formatCount(overload.delayed)} requests a second were delayed, and ${formatCount(overload.refused)} refused.`);
  }
  getElement("overload").hidden = measureTimeSinceOverload() > OVERLOAD_DISPLAY_MS;
}

function describeNodes(nodes) {
  const runningCount = nodes.filter((node) => !node.error).length;
  const unreadyCount = runningCount - nodes.filter((node) => node.ready).length;
  return `${runningCount} of ${nodes.length} nodes ${unreadyCount > 0 ? `running (${unreadyCount} not fully healed)` : "ready"}`;
}

function renderStatus(status) {
  setHealth(status.health, status.health);
  setText("summary", `${describeNodes(status.nodes)}, ${status.sets.length} × (${status.set_size - status.parity} data + ${status.parity} parity) disks` +
    (status.notice ? `; ${status.notice}` : ""));
  renderOverload(status.overload);
  setText("updated", `updated ${new Date(status.time).toLocaleTimeString()} by ${NODE_NAME}`);
  renderStorageCards(status);
  renderRackCard(status.racks);
  renderListingCards(status);
  renderMove(status.move);
  renderSets(status.sets);
  renderAccounts([...status.key_totals ?? [], ...status.accounts].sort((a, b) => b.last_second.requests - a.last_second.requests || b.total.requests - a.total.requests));
  renderNodes(status.nodes);
}

// startStopwatch returns a function that measures the time since this call. The monotonic clock may stop while the
// computer sleeps, and the wall clock may be set back, so the longer of their times counts.
function startStopwatch() {
  const [monotonicStart, wallStart] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - monotonicStart, Date.now() - wallStart);
}

let measureSilence = startStopwatch();

function checkSilence() {
  if (measureSilence() > STALE_TIMEOUT_MS && getElement("error").hidden) reportSilentNode();
}

async function pollStatus() {
  const measureAnswerAge = startStopwatch();
  try {
    const response = await fetch(location.href, { headers: { Accept: "application/json" }, signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    const body = await response.text();
    const answerAge = measureAnswerAge();
    if (response.ok) renderStatus(JSON.parse(body));
    if (!response.ok) {
      setStaleReason(`${NODE_NAME} (${location.host}) answers with status ${response.status}. ${body.slice(0, 400)}`);
    } else if (answerAge > MAX_ANSWER_AGE_MS) {
      setStaleReason(`${NODE_NAME} (${location.host}) took ${Math.round(answerAge / 1000)} s to answer.`);
    } else {
      measureSilence = startStopwatch();
      setStaleReason("");
    }
  } catch (error) {
    console.error(error);
    reportSilentNode();
  }
  setTimeout(pollStatus, POLL_INTERVAL_MS);
}

getElement("legend").append(...Object.keys(DISK_SYMBOLS).map((state) => createElement("li", {}, createDiskCell(state, state), state)));
setInterval(checkSilence, POLL_INTERVAL_MS / 2);
// A browser delays the timers of a hidden tab.
document.addEventListener("visibilitychange", checkSilence);
pollStatus();
