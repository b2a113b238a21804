// Line charts of the samples. The plot is stretched to its box, and the labels are
// HTML, so nothing is measured.

import { createElement } from "./dom.js";
import { formatClock } from "./format.js";

const PLOT_SIZE = 1000;
const GRID_FRACTIONS = [0, 0.25, 0.5, 0.75, 1];

/** Returns the least of 1, 2, 4, 6 or 8 times a power of ten that is at least value. */
function computeAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 4, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

/** Returns the runs of [time, value], cut where a value is missing or sampling paused. */
function splitSegments(samples, getValue, maxGap) {
  const segments = [];
  let previousTime = -Infinity;
  for (const sample of samples) {
    const value = getValue(sample);
    if (value !== undefined) {
      if (sample.time_ms - previousTime > maxGap) segments.push([]);
      segments.at(-1).push([sample.time_ms, value]);
    }
    previousTime = value === undefined ? -Infinity : sample.time_ms;
  }
  return segments;
}

/** Returns undefined if time is. */
export function findNearestSample(samples, time) {
  const getDistance = (sample) => Math.abs(sample.time_ms - time);
  return time && samples.reduce((nearest, sample) => (getDistance(sample) < getDistance(nearest) ? sample : nearest), samples[0]);
}

/**
 * chart has title, description, minimumScale, formatValue, formatTick and series, each
 * with label and getValue(sample). range has samples, startTime, endTime and maxGap.
 * selectedTime is undefined to show the values of chart.findDefaultSample(samples), or else the newest.
 */
export function renderChart(chart, range, selectedTime) {
  const { samples, startTime, endTime } = range;
  const selectedSample = findNearestSample(samples, selectedTime);
  const segmentsBySeries = chart.series.map((series) => splitSegments(samples, series.getValue, range.maxGap));
  const values = segmentsBySeries.flat(2).map(([, value]) => value);
  const maximum = computeAxisMaximum(Math.max(chart.minimumScale, ...values));
  const getX = (time) => ((PLOT_SIZE * (time - startTime)) / (endTime - startTime)).toFixed(1);
  const getY = (value) => (PLOT_SIZE * (1 - value / maximum)).toFixed(1);
  const renderSegment = (points, seriesIndex) => {
    const coordinates = points.map(([time, value]) => `${getX(time)},${getY(value)}`).join("L");
    return [
      seriesIndex === 0 && createElement("path.area.series-0", { d: `M${coordinates}V${PLOT_SIZE}H${getX(points[0][0])}Z` }),
      // "h0" makes a lone point visible.
      createElement(`path.line.series-${seriesIndex}`, { d: `M${coordinates}h0` }),
    ];
  };
  const shownSample = selectedSample ?? chart.findDefaultSample?.(samples) ?? samples.at(-1);
  const legend = chart.series.map((series, seriesIndex) => {
    const value = shownSample && series.getValue(shownSample);
    return createElement(`div.series-${seriesIndex}`,
      createElement("strong", value === undefined ? "–" : chart.formatValue(value)), createElement("span", series.label));
  });
  return createElement("section.card.chart",
    createElement("div.toolbar", createElement("div", createElement("h2", chart.title), createElement("p", chart.description)), createElement("div.legend", legend)),
    createElement("div.y-axis", GRID_FRACTIONS.toReversed().map((fraction) => createElement("span", chart.formatTick(fraction * maximum)))),
    createElement("div.plot", { tabindex: 0, role: "img", "aria-label": `${chart.title} chart. The arrow keys select a sample.` },
      createElement("svg", { viewBox: `0 0 ${PLOT_SIZE} ${PLOT_SIZE}`, preserveAspectRatio: "none" },
        GRID_FRACTIONS.map((fraction) => createElement("path.grid", { d: `M0,${getY(fraction * maximum)}H${PLOT_SIZE}` })),
        segmentsBySeries.map((segments, seriesIndex) => segments.map((points) => renderSegment(points, seriesIndex))).toReversed(),
        selectedSample && createElement("path.cursor", { d: `M${getX(selectedSample.time_ms)},0V${PLOT_SIZE}` })),
      selectedSample && createElement("span.selected-time", formatClock(selectedSample.time_ms)),
      values.length === 0 && createElement("span.placeholder", samples.length < 2 ? "Collecting samples…" : "No data in this period")),
    createElement("div.x-axis", GRID_FRACTIONS.map((fraction) => createElement("span", formatClock(startTime + fraction * (endTime - startTime))))));
}
