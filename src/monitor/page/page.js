import { compact, drawChart, drawTopology, html, whole } from "./charts.js";

const kOverviewEveryMs = 1000;
const kSearchEveryMs = 5000;
const kTypingPauseMs = 200;
const kPatienceMs = 5000;

const kCharts = {
  throughput: {
    title: "Throughput", unit: "per second", least: 10,
    lines: [{ key: "requests", label: "requests", tone: "first" }],
  },
  latency: {
    title: "Latency", unit: "ms, within the cluster", least: 1,
    lines: [{ key: "p99_ms", label: "p99", tone: "second" },
            { key: "median_ms", label: "median", tone: "first" }],
  },
  gaps: {
    title: "Gaps", unit: "per second", least: 10,
    lines: [{ key: "follower_gaps", label: "at followers", tone: "first" },
            { key: "leader_gaps", label: "at the leader", tone: "second" },
            { key: "noops", label: "no-ops", tone: "third" }],
  },
};

const $ = (id) => document.getElementById(id);
const cell = (kind, ...content) => html("td", { class: kind }, ...content);

// Throws the monitor's own explanation, unless it answers 200.
async function ask(path) {
  const pass = sessionStorage.pass;
  const response = await fetch(path, {
    headers: { Authorization: `Bearer ${encodeURIComponent(pass)}` },
    signal: AbortSignal.timeout(kPatienceMs),
  });
  if (response.ok) return response.json();
  const why = await response.text();
  if (response.status === 401 && pass === sessionStorage.pass) signOut(why);
  throw new Error(why);
}

function signOut(why) {
  delete sessionStorage.pass;
  for (const id of ["cluster", "viewer", "leases", "history", "busiest"]) $(id).replaceChildren();
  $("refusal").textContent = why;
  $("overview").hidden = true;
  $("sign-in").hidden = false;
}

function signIn(pass) {
  sessionStorage.pass = pass;
  $("sign-in").hidden = true;
  refresh().then(search);
}

function showVerdict(tone, state, summary, findings = []) {
  document.title = `${state} · Tidelock`;
  $("verdict").className = `panel ${tone}`;
  $("state").textContent = state;
  $("summary").textContent = summary;
  $("findings").replaceChildren(...findings.map(({ problem, advice }) =>
    html("li", {}, html("strong", {}, problem), html("span", { class: "muted" }, advice))));
}

function showStatus(ready, { serving, healthy, leader, view, sequencer, session, findings, replicas,
                              proxies, view_reason, session_reason }) {
  const why = (reason) => (reason ? ` (${reason.replaceAll("_", " ")})` : "");
  const who = leader === null || sequencer === null ? "A read was answered." :
    `Replica ${leader} leads view ${view}${why(view_reason)}, ` +
    `and sequencer ${sequencer} stamps session ${session}${why(session_reason)}.`;
  if (!serving) {
    showVerdict("bad", "Not serving", "Requests wait or are refused. None is answered wrongly.", findings);
  } else if (!ready) {
    showVerdict("warn", "Not answering", `${who} Yet the monitor's last read got no answer.`, findings);
  } else {
    showVerdict(healthy ? "good" : "warn", healthy ? "Serving" : "Serving, degraded", who, findings);
  }
  const { leases, waiters, clients } = replicas.find((one) => one.index === leader) ?? {};
  const voters = `${replicas.filter(({ voting }) => voting).length} of ${replicas.length}`;
  const inService = `${proxies.filter(({ state }) => state === "in-service").length} of ${proxies.length}`;
  const totals = {
    Voters: voters, ...(proxies.length > 0 && { Proxies: inService }),
    Leases: whole(leases), Waiters: whole(waiters), Clients: whole(clients),
  };
  $("totals").replaceChildren(...Object.entries(totals).map(([name, value]) =>
    html("div", {}, html("dt", {}, name), html("dd", {}, value))));
}

function showZones({ zones }) {
  $("zones").replaceChildren(...zones.map(({ name, could_be_lost }) =>
    html("span", { class: `tag ${could_be_lost ? "good" : "warn"}` },
      `zone ${name} ${could_be_lost ? "could be lost" : "must not be lost"}`)));
}

// Those in trouble come first, since there may be more proxies than fit.
function showFrontends({ proxies, sequencers }) {
  const all = [...proxies.map((one) => ({ ...one, role: "proxy" })),
               ...sequencers.map((one) => ({ ...one, role: "sequencer" }))];
  all.sort((one, other) => (one.frontend === "in-service") - (other.frontend === "in-service"));
  $("frontends").replaceChildren(...all.map(({ role, index, frontend = "silent", counters = {}, ...one }) =>
    html("tr", { id: `frontend-${role}-${index}`, class: "name" },
      cell("", `${role} ${index}`), cell(`state ${frontend}`, frontend),
      ...[one.connections, one.backlog, one.window, counters.calls, counters.deferrals, counters.refusals,
          counters.resends].map((count) => cell(count ? "number" : "number muted", compact(count))))));
}

function showBusiest(busiest) {
  const all = busiest ? [...busiest.principals, ...busiest.hosts] : [];
  $("busiest").replaceChildren(...all.map(({ host, principal, rate, limit }) =>
    html("tr", { class: "name" },
      host ? cell("mono", host, html("span", { class: "muted" }, ` ${principal}`)) : cell("", principal),
      cell(rate > (limit ?? Infinity) ? "number bad-text" : "number",
           `${compact(rate)}${limit ? ` of ${compact(limit)}` : ""} / s`))));
  $("busiest-note").textContent =
    !busiest ? "Only an operator's pass shows these." : all.length === 0 ? "No client has called just now." : "";
}

function showOverview({ cluster_id, viewer, ready, status, busiest, samples, incidents }) {
  const rights = viewer.readable.includes("") ? "all names" : viewer.readable.join(", ") || "no names";
  $("cluster").textContent = cluster_id;
  $("viewer").textContent = `${viewer.name} · may read ${rights}`;
  showStatus(ready, status);
  for (const [id, chart] of Object.entries(kCharts)) drawChart($(id), chart, samples, incidents);
  drawTopology($("topology"), status);
  showZones(status);
  showFrontends(status);
  showBusiest(busiest);
  $("incidents").replaceChildren(...[...incidents].reverse().map(({ at, kind, text }) =>
    html("li", { class: kind }, text, html("time", {}, new Date(1000 * at).toLocaleTimeString("en-GB")))));
}

async function refresh() {
  if (!sessionStorage.pass) return;
  const overview = await ask("api/overview").catch(() => null);
  if (!sessionStorage.pass) return;
  $("overview").hidden = false;
  $("overview").classList.toggle("stale", !overview);
  if (overview) return showOverview(overview);
  showVerdict("warn", "Out of touch", "The monitor does not answer. The cluster may be well; try tidelock status.");
}

function timeText(ms) {
  const seconds = Math.round(ms / 1000);
  if (seconds < 60) return `${(ms / 1000).toFixed(1)} s`;
  if (seconds < 3600) return `${Math.floor(seconds / 60)} min ${seconds % 60} s`;
  return `${Math.floor(seconds / 3600)} h ${Math.floor(seconds / 60) % 60} min`;
}

const dateText = (time) => (time ? new Date(time).toLocaleString("sv") : "–");

function actorText({ principal, host, time }) {
  return [principal, host && `at ${host}`, time && `since ${dateText(time)}`].filter(Boolean).join(" ");
}

// One row for each holder. A name that has only waiters or a cordon has one too.
function leaseRows({ name, holder_count, waiter_count, holders, cordon, waiters = [] }) {
  const tag = (wanted, tone, text) => (wanted ? html("span", { class: `tag ${tone}` }, text) : "");
  return (holders.length > 0 ? holders : [null]).map((holder, place) =>
    html("tr", { class: place === 0 ? "name" : "" },
      place === 0 ? cell("mono", name, tag(holder_count > 1, "first", `${holder_count} holders`),
                         tag(cordon !== undefined, "bad", cordon ? `cordoned: ${cordon}` : "cordoned")) : cell(""),
      cell(waiter_count > 0 ? "number" : "number muted", place === 0 ? whole(waiter_count) : ""),
      cell("number", holder?.token ?? "–"),
      cell("number", holder ? timeText(holder.remaining_ms) : "–"),
      cell("mono", holder?.value ?? "", tag(holder?.revoked, "bad", "revoked"),
           tag(holder?.in_transfer, "second", "in transfer"), tag(holder?.in_gang, "first", "gang")),
      cell("", actorText(holder ?? {}), ...(place + 1 < holders.length ? [] : waiters).map((waiter) =>
        html("div", { class: "muted" }, `waiting: ${actorText(waiter)}`)))));
}

async function search() {
  if (!sessionStorage.pass || document.hidden) return;
  const prefix = $("prefix").value.trim();
  const { names = [], more, problem } = await ask(`api/leases?prefix=${encodeURIComponent(prefix)}`)
    .catch((error) => ({ problem: error.message }));
  if (!sessionStorage.pass || prefix !== $("prefix").value.trim()) return;
  $("leases").replaceChildren(...names.flatMap(leaseRows));
  $("search-note").textContent = problem ??
    (more ? "There are more. Type a longer beginning." : names.length > 0 ? "" : "No such name is in use.");
}

function endingText({ ended = "still held", revoked, revoked_by, preempted }) {
  if (ended === "unknown") ended = "ended";
  if (revoked_by) return `${preempted ? "preempted" : "revoked"} by ${revoked_by}; ${ended}`;
  return revoked ? `revoked; ${ended}` : ended;
}

async function showHistory() {
  const name = $("history-name").value.trim();
  const { holders = [], problem } = await ask(`api/history?name=${encodeURIComponent(name)}`)
    .catch((error) => ({ problem: error.message }));
  if (!sessionStorage.pass || name !== $("history-name").value.trim()) return;
  $("history").replaceChildren(...holders.reverse().map((holder) =>
    html("tr", { class: "name" },
      ...[holder.token, actorText(holder), dateText(holder.from), dateText(holder.until),
          endingText(holder)].map((text) => cell("", text)))));
  $("history-note").textContent =
    problem ?? (holders.length > 0 ? "" : "The cluster remembers no holder of that name.");
}

async function repeat(task, pauseMs) {
  for (;;) {
    await new Promise((wake) => setTimeout(wake, pauseMs));
    await task();
  }
}

// A link may carry a pass after its #. Take it out of the address bar.
function start() {
  const pass = location.hash.slice(1) || sessionStorage.pass;
  history.replaceState(null, "", location.pathname);
  pass ? signIn(pass) : signOut("");
}

let typing;
$("prefix").addEventListener("input", () => {
  clearTimeout(typing);
  typing = setTimeout(search, kTypingPauseMs);
});
$("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  signIn($("pass").value.trim());
  event.target.reset();
});
$("history-panel").addEventListener("submit", (event) => {
  event.preventDefault();
  showHistory();
});
addEventListener("hashchange", start);
start();
repeat(refresh, kOverviewEveryMs);
repeat(search, kSearchEveryMs);
