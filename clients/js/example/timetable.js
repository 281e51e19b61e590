// Made up, in place of a live feed: each destination's platform, and the minutes between its trains.
const TIMETABLE = { "Baker Street": [5, 6], Uxbridge: [4, 10], Watford: [3, 15] };

export const DESTINATIONS = Object.keys(TIMETABLE);

export const DEPARTURES = {
  name: "departures",
  description: "The next train to a station.",
  parameters: { type: "object", properties: { to: { enum: DESTINATIONS } }, required: ["to"] },
};

export function departures({ to }) {
  const [platform, every] = TIMETABLE[to];
  const leaves = new Date();
  leaves.setMinutes(leaves.getMinutes() + every - (leaves.getMinutes() % every));
  const time = leaves.toLocaleTimeString("en-GB", { timeStyle: "short" });
  return `The next train to ${to} leaves at ${time} from platform ${platform}.`;
}
