// Deadlines and back-off, by the monotonic clock.
import { setTimeout as sleep } from "node:timers/promises";

const MOST_TIMER_MS = 2 ** 31 - 1;

export class Deadline {
  readonly #at: number;

  constructor(timeoutMs: number) {
    if (!(timeoutMs > 0)) throw new RangeError("timeoutMs must be above 0");
    this.#at = performance.now() + timeoutMs;
  }

  get passed(): boolean {
    return performance.now() >= this.#at;
  }

  get leftMs(): number {
    return Math.max(this.#at - performance.now(), 0);
  }

  /** Waits for a promise, and gives undefined after `ms` or at the deadline. */
  async wait<T>(promise: Promise<T>, ms = MOST_TIMER_MS): Promise<T | undefined> {
    const timer = new AbortController();
    try {
      return await Promise.race([promise, sleep(this.timerFor(ms), undefined, { signal: timer.signal })]);
    } finally {
      timer.abort();
    }
  }

  /** Pauses for a random time that grows with `tries`, up to half a second, but for at least `leastMs`. */
  async backOff(tries: number, leastMs = 0): Promise<void> {
    await sleep(this.timerFor(Math.max(leastMs, Math.random() * Math.min(500, 5 * 2 ** tries))));
  }

  /** Shortens a time so that it ends with the deadline, and fits a timer. */
  timerFor(ms: number): number {
    // A timer may fire up to a millisecond early.
    return Math.max(0, Math.min(ms, MOST_TIMER_MS, this.#at - performance.now() + 2));
  }
}

/** The authority's time, which is what dates an ID. */
export class AuthorityClock {
  #offsetMs = 0;
  #earliestMs = 0;

  observe(timeMs: bigint | undefined, earliestMs: bigint): void {
    if (timeMs) this.#offsetMs = Number(timeMs) - performance.now();
    this.#earliestMs = Math.max(this.#earliestMs, Number(earliestMs));
  }

  /** Only an accepted loss puts the floor of IDs so far ahead. */
  isLossFloor(earliestMs: bigint): boolean {
    return Number(earliestMs) > this.#offsetMs + performance.now() + 60_000;
  }

  now(): number {
    return Math.max(Math.floor(this.#offsetMs + performance.now()), this.#earliestMs);
  }
}
