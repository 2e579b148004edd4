const SAMPLE_RATE = 48_000;
/** Sound is played this long after it comes, to ride out the network and a busy page. */
const CUSHION_S = 0.2;
const STARVED_AFTER_MS = 1000;

/** Plays frames of stereo sound, each at the place that its number gives, so that a lost one moves no other. */
export class Headphones {
  /** @type {AudioContext | undefined} */
  #context;
  /** The frame that is expected next, and its first sample by the context's clock. */
  #next = { frame: 0, sample: -Infinity };
  #fedAt = 0;

  /** A browser lets sound start only from a press. @param {boolean} isOn */
  switch(isOn) {
    this.#context?.close();
    this.#context = isOn ? new AudioContext({ sampleRate: SAMPLE_RATE }) : undefined;
    this.#next.sample = -Infinity;
    this.#fedAt = performance.now();
  }

  get isStarved() {
    return performance.now() - this.#fedAt > STARVED_AFTER_MS;
  }

  /** @param {number} frame @param {number} periodMs @param {string} base64 L16/48000/2. */
  play(frame, periodMs, base64) {
    const context = this.#context;
    this.#fedAt = performance.now();
    if (context?.state !== "running") return;
    const words = new DataView(Uint8Array.from(atob(base64), (letter) => letter.charCodeAt(0)).buffer);
    const buffer = context.createBuffer(2, words.byteLength / 4, SAMPLE_RATE);
    for (const channel of [0, 1]) {
      const samples = buffer.getChannelData(channel);
      for (let at = 0; at < samples.length; ++at) samples[at] = words.getInt16(4 * at + 2 * channel) / 0x8000;
    }

    // At 59.94 frames differ in length, so the next follows straight on, and only a gap is worked out.
    let first = this.#next.sample + Math.round(((frame - this.#next.frame) * periodMs * SAMPLE_RATE) / 1000);
    const aheadS = first / SAMPLE_RATE - context.currentTime;
    // The sound card's clock drifts from the show's. After a hold-up, the frames that piled up are dropped.
    if (aheadS > 3 * CUSHION_S) {
      this.#next.frame = frame + 1;
      return;
    }
    if (aheadS < 0) first = Math.round((context.currentTime + CUSHION_S) * SAMPLE_RATE);
    this.#next = { frame: frame + 1, sample: first + buffer.length };
    const source = new AudioBufferSourceNode(context, { buffer });
    source.connect(context.destination);
    source.start(first / SAMPLE_RATE);
  }
}
