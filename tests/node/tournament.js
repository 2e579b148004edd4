// The names of a show of 192 cameras, as long as real ones are.

export const VENUES = [
  "Santiago Bernabéu Madrid",
  "Estádio da Luz Lisboa",
  "Parc des Princes Paris",
  "Olympiastadion Berlin",
  "Stadio Giuseppe Meazza Milano",
  "Johan Cruijff ArenA Amsterdam",
  "Atatürk Olimpiyat Stadı",
  "Principality Stadium Cardiff",
];
export const CAMERAS = [
  "Main gantry wide",
  "Main gantry tight",
  "Steadicam touchline",
  "High behind goal",
  "Low behind goal super slow motion",
  "Eighteen yard line offside",
].flatMap((place) =>
  ["north left", "north right", "south left", "south right"].map((side) => `${place} ${side}`),
);
export const OUTPUTS = [
  "International clean feed",
  "International dirty feed",
  "Tactical wide",
  "Stadium big screen",
  "Highlights ingest A",
  "Highlights ingest B",
  "Team A bench",
  "Team B bench",
  "Mobile vertical",
  "Host studio return",
];

/** @param {number} venue @param {number} place */
export const camera = (venue, place) => `${VENUES[venue]}/${CAMERAS[place]}`;
