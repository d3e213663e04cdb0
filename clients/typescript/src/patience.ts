// How long a node may be silent before its connection is given up. It outlasts calls and connections.

export const FIRST_PATIENCE_MS = 1000;
export const MOST_PATIENCE_MS = 16_000;

/** An upload is taken to run at 64 kB/s at first, and at no less than 1 kB/s. */
const FIRST_MS_PER_BYTE = 1 / 64;
const MOST_MS_PER_BYTE = 1;
const LARGE_BYTES = 16_384;

export class Patience {
  #ms = FIRST_PATIENCE_MS;
  #msPerByte = FIRST_MS_PER_BYTE;

  /** A node says nothing while a request is arriving, so the bytes ahead of a Ping add to the wait for its answer. */
  msBehind(backlog: number): number {
    return this.#ms + backlog * this.#msPerByte;
  }

  /** The link may only be slow, so the next connection gets longer. */
  ranOut(backlog: number): void {
    this.#ms = Math.min(2 * this.#ms, MOST_PATIENCE_MS);
    if (backlog >= LARGE_BYTES) this.#msPerByte = Math.min(2 * this.#msPerByte, MOST_MS_PER_BYTE);
  }

  answered(size: number, backlog: number, tookMs: number): void {
    if (tookMs < FIRST_PATIENCE_MS / 2) this.#ms = FIRST_PATIENCE_MS;
    if (size >= LARGE_BYTES) this.#msPerByte = Math.min(Math.max(2 * tookMs / backlog, FIRST_MS_PER_BYTE), MOST_MS_PER_BYTE);
  }
}
