// The alarm's sound. It loops in the audio thread, because a background tab's timers are throttled.

import { getElement } from "./dom.js";

const TONES_HZ = [880, 660, 880, 660];
const TONE_DURATION_S = 0.25;
const LOOP_DURATION_S = 2;
const AMPLITUDE = 0.6;

function createLoop(context) {
  const { sampleRate } = context;
  const buffer = context.createBuffer(1, LOOP_DURATION_S * sampleRate, sampleRate);
  const samples = buffer.getChannelData(0);
  for (let index = 0; index < samples.length; index++) {
    const timeS = index / sampleRate;
    const frequencyHz = TONES_HZ[Math.floor(timeS / TONE_DURATION_S)] ?? 0;
    samples[index] = AMPLITUDE * Math.sin(2 * Math.PI * frequencyHz * timeS);
  }
  return buffer;
}

export class Siren {
  #context = new AudioContext();
  #source = null;

  /** A browser plays no sound before the first click or key press, so the page asks for one. */
  constructor() {
    const renderHint = () => (getElement("sound-hint").hidden = this.#context.state === "running");
    this.#context.addEventListener("statechange", renderHint);
    renderHint();
    for (const type of ["click", "keydown", "touchend"]) {
      addEventListener(type, () => this.#context.resume(), { capture: true });
    }
  }

  setSounding(isSounding) {
    if (isSounding === Boolean(this.#source)) return;
    this.#source?.stop();
    this.#source = null;
    if (!isSounding) return;
    const buffer = createLoop(this.#context);
    this.#source = new AudioBufferSourceNode(this.#context, { buffer, loop: true });
    this.#source.connect(this.#context.destination);
    this.#source.start();
  }
}
