// The parts of docs/openapi.json that the console reads.

export interface Grant {
  operator: string;
  productions: string[];
  supervisor: boolean;
}

export interface Show {
  name: string;
  desk: string;
  hub: string;
  rate: { frames: number; seconds: number };
  cameras: { name: string; id: string; venue: string; late_ms?: number }[];
  sounds: { name: string; id: string; venue: string; format: string }[];
  stills: string[];
  states: Record<string, "booked" | "rigging" | "live" | "ended">;
  productions: Production[];
}

export interface Production {
  name: string;
  delay_ms: number;
  on_sight_delay_ms: Record<string, number>;
  usual_lead_ms: number;
  venues: string[];
  salvos: Salvo[];
  outputs: { name: string; id: string; follows: string | null; layers: number; sound: { format: string; least_channels?: number; shuffles?: { name: string; id: string }[] }[]; playout_ms: Record<string, number> }[];
}

export interface Moment {
  frame: number;
  timecode: string;
  /** The as-run log gives a time, and all else the date. */
  time?: string;
  date?: string;
}

export interface Cut extends Moment {
  exact: boolean;
  fallback: boolean;
  /** Not in the as-run log. */
  changes?: Shot;
  sound_changes?: Shot;
  cameras: string[];
  heard?: Shot;
  operator: string | null;
  sender: string | null;
  sequence: number;
}

export interface Output {
  name: string;
  production: string;
  live: boolean;
  /** Null until its receivers have been asked. */
  air: { state: "on_air" | "unheard" | "silent" | "frozen" | "absent"; cause: string | null; frozen_on: number | null; partial: boolean } | null;
  program: string[];
  /** For each sound level, "follow" or the sound that it is broken away to. */
  sound?: Shot;
  heard?: Shot;
  /** What a fallback stands in for, on each layer. Empty if none does. */
  lost: Shot;
  preview: Shot;
  previewed_by: string | null;
  preview_senders: string[];
  side_previews: string[];
  cuts: Cut[];
  bookings: Cut[];
  locked_by: string | null;
}

/** A camera for each layer of an output, or null to leave that layer as it is. */
export type Shot = (string | null)[];

export type Changes = Record<string, Shot>;

/** What a take cuts. Each output of `sound` is also in `changes`. */
export interface Cuts {
  changes: Changes;
  sound?: Changes;
}

export interface Salvo extends Cuts {
  name: string;
}

/** A pair of channels to listen to. Both numbers count from 1. */
export interface Tap {
  output: string;
  level: number;
  channel: number;
}

export type SoundEvent =
  | { type: "hello" }
  | { type: "meters"; outputs: Record<string, (number[] | null)[]> }
  | ({ type: "sound"; frame: number; samples: string } & Tap)
  | { type: "error"; id: number | null; error: string };

export interface Answer {
  result: "ack" | "refused" | "unknown";
  frame?: number | null;
  timecode?: string | null;
  date?: string;
  sender?: string;
  sequence?: number;
  reason?: string;
  warnings?: string[];
}

export type DeskEvent = { ms?: number | null; frame?: number | null; timecode?: string | null } & (
  | ({ type: "hello" } & Grant)
  | ({ type: "show" } & Show)
  | { type: "clock" }
  | { type: "outputs"; productions: { name: string; live: boolean; lead_ms: number }[]; outputs: Output[] }
  | ({ type: "answer"; id: number } & Answer)
  | { type: "error"; id: number | null; error: string }
);

export interface InstantHeader {
  line_ms?: number;
  frame: number;
  timecode: string;
  tiles: { camera: string; bytes: number }[];
}

export interface Path {
  node: string;
  peer: string;
  path: number;
  up: boolean;
  delay_ms: number;
  jitter_ms: number;
  loss: number;
  /** The console's own: the node's `path_worst_loss_ratio`. */
  worstLoss?: number;
}

/** Delay and jitter in ms, and loss. False while the path was down, and null while nobody measured it. */
export type Sample = [number, number, number] | false | null;

export interface History {
  step_ms: number;
  paths: { path: number; samples: Sample[] }[];
}

export interface LoggedCut extends Cut {
  output: string;
  output_id: string;
  notice?: string;
  off_air?: true;
  unsure?: true;
  superseded?: true;
}

export interface Incident {
  kind: string;
  subjects: string[];
  severity: "on_air" | "at_risk" | "notice";
  title: string;
  cause: string;
  start: string;
  start_frame: number;
  end: string | null;
  end_frame: number | null;
  cost: string;
  frames: number;
  outputs: { output: string; frames: number; estimated: boolean; at_most: boolean; effects: string[] }[];
  protection: string[];
  remedy: string;
  alarms: { kind: string; subject: string; text: string; nodes: string[] }[];
}

export interface IncidentList {
  now: string;
  frame: number;
  complete: boolean;
  more: boolean;
  incidents: Incident[];
}

export interface Metric {
  name: string;
  labels: Record<string, string>;
  value: number;
}

export interface Status {
  version: { number: number; show: string; applied_by: string; applied_at: string } | null;
  nodes: {
    name: string;
    role: string;
    up: boolean;
    version: number | null;
    clock: { locked: boolean; error_ms: number | null };
    metrics: Metric[];
  }[];
  machines: {
    node: string;
    zone: string | null;
    state: "in_service" | "draining" | "drained";
    waits_for: string[];
    cores: number | null;
    busy_cores: number | null;
    memory_gb: number | null;
    used_memory_gb: number | null;
  }[];
  lines: {
    site: string;
    path: number;
    out_mbps: number;
    out_capacity_mbps: number | null;
    in_mbps: number;
    in_capacity_mbps: number | null;
  }[];
  paths: Path[];
  alarms: { node: string; kind: string; subject: string; text: string }[];
}
