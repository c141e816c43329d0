// The page's drawings: plots over time, and the topology.

// Text only ever enters the page as text nodes, so a lease's name or value cannot become markup.
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}
export const html = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const kCompact = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
export const compact = (number) => (number == null ? "–" : kCompact.format(number));
export const whole = (number) => number?.toLocaleString("en") ?? "–";

// The least of 1, 2, 3, 4, 6, 8, 10, 20... that is enough.
function roundUp(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 3, 4, 6, 8, 10].find((step) => step * unit >= value);
}

// Splits the samples wherever one lacks `key`.
function runs(samples, key) {
  const all = [[]];
  for (const sample of samples) sample[key] == null ? all.push([]) : all.at(-1).push(sample);
  return all.filter((run) => run.length > 0);
}

export function drawChart(figure, { title, unit, least, lines }, samples, incidents) {
  const [left, right, top, bottom] = [36, figure.clientWidth - 42, 6, 106];
  const end = samples.at(-1)?.at ?? 0;
  const span = Math.min(300, 60 * Math.ceil((end - (samples[0]?.at ?? 0) + 1) / 60));
  samples = samples.filter(({ at }) => at > end - span);
  const most = roundUp(Math.max(least, ...lines.flatMap(({ key }) => samples.map((s) => s[key]))));
  const x = (at) => right - ((end - at) / span) * (right - left);
  const y = (value) => bottom - (value / most) * (bottom - top);

  const plot = svg("svg", { height: bottom + 20, role: "img", "aria-label": `${title}, ${unit}` });
  for (const value of [0, most / 2, most]) {
    plot.append(
      svg("path", { class: "rule", d: `M${left} ${y(value)}H${right}` }),
      svg("text", { x: left - 7, y: y(value) + 4, "text-anchor": "end" }, compact(value)));
  }
  plot.append(
    svg("text", { x: left, y: bottom + 17 }, `${span / 60} min ago`),
    svg("text", { x: right, y: bottom + 17, "text-anchor": "end" }, "now"));
  for (const { at } of samples.filter(({ serving }) => !serving)) {
    plot.append(svg("path", { class: "outage", d: `M${x(at - 1)} ${top}H${x(at)}V${bottom}H${x(at - 1)}` }));
  }
  for (const { at } of incidents.filter(({ kind, at }) => kind === "failover" && at > end - span)) {
    plot.append(svg("path", { class: "mark", d: `M${x(at)} ${top}V${bottom}` }));
  }
  for (const { key, tone } of lines) {
    for (const run of runs(samples, key)) {
      const d = `M${run.map((sample) => `${x(sample.at)} ${y(sample[key])}`).join("L")}h0`;
      plot.append(
        svg("path", { class: `area ${tone}`, d: `${d}V${bottom}H${x(run[0].at)}` }),
        svg("path", { class: `curve ${tone}`, d }));
    }
  }

  const readings = lines.map(({ key, label, tone }) =>
    html("div", { class: `reading ${tone}` }, compact(samples.at(-1)?.[key]), html("small", {}, label)));
  figure.replaceChildren(
    html("h3", {}, title, html("span", {}, unit)), html("div", { class: "readings" }, ...readings), plot);
}

const kCard = { width: 144, height: 80, gap: 12 };
const kRowGap = 58;

// A long name is cut short. The card's tooltip has all of it.
function zoneLabel({ zone }) {
  if (!zone) return [];
  const shown = zone.length > 5 ? `…${zone.slice(-4)}` : zone;
  return [svg("title", {}, `zone ${zone}`),
          svg("text", { class: "zone", x: kCard.width - 10, y: 56, "text-anchor": "end" }, shown)];
}

function card(role, server, x, y, detail) {
  const fit = server.address.length < 19 ? {} : { textLength: kCard.width - 24, lengthAdjust: "spacingAndGlyphs" };
  return svg("g", { id: `${role}-${server.index}`, class: `card ${server.state}`, transform: `translate(${x} ${y})` },
    svg("rect", { width: kCard.width, height: kCard.height, rx: 9 }),
    svg("circle", { cx: kCard.width - 16, cy: 18, r: 4 }),
    svg("text", { class: "name", x: 12, y: 22 }, `${role} ${server.index}`),
    svg("text", { x: 12, y: 37, ...fit }, server.address),
    svg("text", { class: "state", x: 12, y: 56 }, server.state),
    ...zoneLabel(server),
    svg("text", { x: 12, y: 70 }, server.state === "silent" ? "no answer" : detail));
}

function replicaDetail({ trust, lag, voting }) {
  if (trust !== "verified") return `disk ${trust}`;
  return voting ? `votes · lag ${compact(lag)}` : "does not vote";
}

export function drawTopology(picture, { sequencers, controllers, replicas, sequencer: stamping }) {
  const step = kCard.width + kCard.gap;
  const above = sequencers.length + controllers.length;
  const columns = Math.max(5, above, replicas.length);
  const left = (place, count) => ((columns - count) / 2 + place) * step;
  const below = kCard.height + kRowGap;
  picture.setAttribute("viewBox", `0 0 ${columns * step - kCard.gap} ${below + kCard.height}`);

  const links = stamping == null ? [] : replicas.map(({ index, voting }) => {
    const from = left(stamping, above) + kCard.width / 2;
    const to = left(index, replicas.length) + kCard.width / 2;
    const middle = below - kRowGap / 2;
    const d = `M${from} ${kCard.height}C${from} ${middle + 12} ${to} ${middle - 12} ${to} ${below}`;
    return svg("path", { class: voting ? "link live" : "link", d });
  });
  picture.replaceChildren(
    ...links,
    ...sequencers.map((one) =>
      card("sequencer", one, left(one.index, above), 0, `${compact(one.connections)} connections`)),
    ...controllers.map((one) =>
      card("controller", one, left(sequencers.length + one.index, above), 0,
           `${one.counters?.sequencers_started} sequencers started`)),
    ...replicas.map((one) =>
      card("replica", one, left(one.index, replicas.length), below, replicaDetail(one))));
}
