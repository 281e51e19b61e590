// Line and dot plots in SVG, with both axes drawn from round numbers.

export const SHOWN_S = 120;
const MARGIN = { left: 44, right: 14, top: 16, bottom: 34 };

function shape(name, attributes, text = "") {
  const element = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.textContent = text;
  return element;
}

function ticksUpTo(most) {
  const unit = 10 ** Math.floor(Math.log10(most / 4));
  const step = unit * [1, 2, 2.5, 5, 10].find((multiple) => unit * multiple * 5 >= most);
  return Array.from({ length: Math.ceil(most / step) + 1 }, (_, index) => index * step);
}

/** Clears `svg`, draws its axes and any `limit` ([value, name]), and returns the functions that place values. */
function frame(svg, xTicks, xName, most, limit) {
  const { width, height } = svg.getBoundingClientRect();
  const [right, bottom] = [width - MARGIN.right, height - MARGIN.bottom];
  const yTicks = ticksUpTo(most);
  const x = (value) => MARGIN.left + ((value - xTicks[0]) / (xTicks.at(-1) - xTicks[0])) * (right - MARGIN.left);
  const y = (value) => bottom - (value / yTicks.at(-1)) * (bottom - MARGIN.top);
  const label = (at, level, anchor, text) => shape("text", { x: at, y: level, "text-anchor": anchor }, text);
  svg.replaceChildren(
    ...yTicks.map((tick) => shape("line", { class: "grid", x1: MARGIN.left, x2: right, y1: y(tick), y2: y(tick) })),
    ...yTicks.map((tick) => label(MARGIN.left - 6, y(tick) + 4, "end", tick.toLocaleString("en"))),
    ...xTicks.map((tick) => label(x(tick), bottom + 15, "middle", Math.abs(tick))),
    label((MARGIN.left + right) / 2, height - 3, "middle", xName),
  );
  if (limit) {
    const [value, name] = limit;
    svg.append(
      shape("line", { class: "limit", x1: MARGIN.left, x2: right, y1: y(value), y2: y(value) }),
      shape("text", { class: "limit", x: MARGIN.left + 4, y: y(value) - 4 }, name),
    );
  }
  return { x, y };
}

/**
 * Each of the `lines` is a list of [seconds ago, value]. `marks` are [seconds ago, the new primary], and `bands` are
 * the start and end of each outage, in seconds ago.
 */
export function overTime(svg, lines, { marks, bands }, least, limit) {
  const recent = ([ago]) => ago <= SHOWN_S;
  const shown = lines.map((line) => line.filter(recent));
  const most = Math.max(least, ...shown.flat().map(([, value]) => value));
  const { x, y } = frame(svg, [-120, -90, -60, -30, 0], "seconds ago", most, limit);
  for (const [start, end] of bands.filter(([, end]) => end < SHOWN_S)) {
    const left = x(-Math.min(start, SHOWN_S));
    svg.append(shape("rect", { class: "outage", x: left, width: x(-end) - left, y: MARGIN.top, height: y(0) - MARGIN.top }));
  }
  let namedAt = -Infinity;
  for (const [ago, name] of marks.filter(recent)) {
    svg.append(shape("line", { class: "mark", x1: x(-ago), x2: x(-ago), y1: MARGIN.top - 3, y2: y(0) }));
    if (x(-ago) - namedAt < 7 * name.length) continue;
    namedAt = x(-ago);
    svg.append(shape("text", { class: "mark", x: namedAt, y: MARGIN.top - 6, "text-anchor": "middle" }, name));
  }
  for (const line of shown) svg.append(shape("polyline", { points: line.map(([ago, value]) => `${x(-ago)},${y(value)}`).join(" ") }));
}

/** `points` are [agreement from 0 to 1, value, the phone's name]. */
export function byAgreement(svg, points, least, limit) {
  const most = Math.max(least, ...points.map(([, value]) => value));
  const { x, y } = frame(svg, [0, 20, 40, 60, 80, 100], "estimated agreement, %", most, limit);
  for (const [agreement, value, name] of points) {
    const dot = shape("circle", { cx: x(agreement * 100), cy: y(value), r: 2.5 });
    dot.append(shape("title", {}, name));
    svg.append(dot);
  }
}
