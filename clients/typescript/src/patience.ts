// How long a node may be silent before its connection is given up. It outlasts calls and connections.

export const FIRST_PATIENCE_MS = 1000;
export const MOST_PATIENCE_MS = 16_000;

/** An upload is taken to run at 64 kB/s at first, and at no less than 1 kB/s. */
const FIRST_MS_PER_BYTE = 1 / 64;
const MOST_MS_PER_BYTE = 1;
export const LARGE_BYTES = 16_384;
/** This leaves TCP time to resend several times, since a new connection starts an upload afresh. */
const MOST_STALL_MS = 8000;

export class Patience {
  #ms = FIRST_PATIENCE_MS;
  #msPerByte = FIRST_MS_PER_BYTE;

  /** The bytes ahead of a Ping add to the wait for its answer, but less so if the node reports their arrival. */
  msBehind(backlog: number, reported: boolean): number {
    return this.#ms + Math.min(backlog * this.#msPerByte, reported ? MOST_STALL_MS : Infinity);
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
