// Names and times, as the operator reads them.

/** @import {Changes, Cut, Cuts, Moment, Production, Shot} from "./types.js" */
import { make } from "./dom.js";

const DAY_MS = 86_400_000;
/** Names that are alike mostly differ at the end, so a name that does not fit loses its middle. */
const KEPT_ENDING = 12;

/** Stands for a layer that a shot leaves alone. */
export const AS_IT_IS = "as it is";

/** A camera's venue or an output's production, and then its own name. @param {string} name */
export const splitName = (name) => name.split("/");

/** @param {string} source */
export const isStill = (source) => source.startsWith("still/");

/** The cameras that have every word of a query, whatever the case and accents. @param {string[]} cameras @param {string} query */
export function search(cameras, query) {
  const plain = (/** @type {string} */ text) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase();
  const words = plain(query).split(/\s+/);
  return cameras.filter((camera) => words.every((word) => plain(camera).includes(word)));
}

/** A name on one line, however long it is. @param {string} text */
export function oneLine(text) {
  const letters = [...text];
  const ending = make("span", {}, letters.splice(-KEPT_ENDING).join(""));
  return make("span", { className: "one-line", title: text }, make("span", {}, letters.join("")), ending);
}

/** A camera on one line, with its venue after it. @param {string} camera */
export function nameCamera(camera) {
  const [venue, own = ""] = splitName(camera);
  return [oneLine(own), make("small", { title: venue }, venue)];
}

/** Layers that share a line have no room for venues, so like-named cameras end with theirs. @param {string[]} cameras */
export function nameLayers(cameras) {
  return cameras.flatMap((camera) => {
    const [venue, own] = splitName(camera);
    const [name, place] = nameCamera(camera);
    const hasNamesake = cameras.some((other) => other !== camera && splitName(other)[1] === own);
    return [hasNamesake ? oneLine(`${own} · ${venue}`) : name, place];
  });
}

/** @param {unknown} error */
export const causeOf = (error) => (error instanceof Error ? error.message : String(error));

/** @param {{format: string}} level */
export const channelsOf = ({ format }) => Number(format.split("/")[2]);
/** AM824 may hold Dolby E, which is no signal to meter or hear. @param {{format: string}} level */
export const isCoded = ({ format }) => format.startsWith("AM824");

/** Null means that the desk does not know what the level holds. @param {string | null} source */
export const isBrokenAway = (source) => source !== null && source !== "follow";

/** @param {Shot} shot */
export const describeShot = (shot) => shot.map((camera) => camera ?? AS_IT_IS).join(" + ");

/** @param {Changes} changes */
export function describe(changes) {
  return Object.entries(changes)
    .map(([output, shot]) => `${output} → ${describeShot(shot)}`)
    .join(", ");
}

/** Only the levels that it names. @param {Shot} sounds */
export function describeSound(sounds) {
  return sounds
    .flatMap((sound, level) => (sound ? `sound ${level + 1} ${sound === "follow" ? "follows" : sound}` : []))
    .join(", ");
}

/** One line for each output. @param {Cuts} cuts */
export function describeEach({ changes, sound = {} }) {
  return Object.entries(changes).map(([output, shot]) => {
    const parts = [shot.some(Boolean) ? describeShot(shot) : "", describeSound(sound[output] ?? [])];
    return `${output} → ${parts.filter(Boolean).join(", ")}`;
  });
}

/** Those lines, and one for each follower that goes along. @param {Cuts} cuts @param {Production} [production] */
export function describeWithFollowers(cuts, production) {
  const followers = (production?.outputs ?? []).filter(
    ({ name, follows }) =>
      follows && cuts.changes[follows]?.some(Boolean) && !cuts.changes[name]?.every(Boolean),
  );
  return [
    ...describeEach(cuts),
    ...followers.map(({ name, follows }) => `${name} → follows ${follows}, unless it is locked`),
  ];
}

/** Whether a logged cut left the picture as the cut before it had. @param {{cameras: Shot}} cut @param {Cut} [before] */
export const keepsPicture = ({ cameras }, before) => String(cameras) === String(before?.cameras);

/**
 * The as-run log has only what each cut left on air, and not what it named. So a logged cut is told by what
 * differs from the cut before it, and by what its levels carry, whether they follow or not.
 * @param {string} output
 * @param {Omit<Cut, "cameras"> & {cameras: Shot}} cut
 * @param {Cut} [before]
 */
export function describeCut(output, cut, before) {
  const { cameras, changes, heard = [], sound_changes: soundChanges = [] } = cut;
  const keptPicture = changes ? !changes.some(Boolean) : heard.length > 0 && keepsPicture(cut, before);
  const carried = heard.flatMap((sound, level) =>
    keptPicture && sound === before?.heard?.[level] ? [] : `sound ${level + 1} carries ${sound ?? "silence"}`,
  );
  const sound = changes ? describeSound(soundChanges) : carried.join(", ");
  const parts = [keptPicture ? "" : describeShot(cameras), sound].filter(Boolean);
  return `${output} → ${parts.join(", ") || "no change to what is seen or heard"}`;
}

/**
 * The date in UTC. Frames count TAI, which is some seconds ahead, so the timecode says which side of midnight it is.
 * A frame's number tells the time only at its own rate, so it is the last resort.
 * @param {Moment} moment
 * @param {number} periodMs
 */
export function dateOf({ frame, timecode, date, time }, periodMs) {
  if (date) return date;
  const midnightMs =
    (time ? Date.parse(time) : frame * periodMs) - Date.parse(`1970-01-01T${timecode.slice(0, 8)}Z`);
  return new Date(Math.round(midnightMs / DAY_MS) * DAY_MS).toISOString().slice(0, 10);
}
