/** A proof, certificate or reply that doesn't show what it should. */
export class VerificationError extends Error {
  override name = "VerificationError";
}

/** A status on which a client stops, such as `DENIED` or `HALTED`. It is never a verdict. */
export class StatusError extends Error {
  override name = "StatusError";

  constructor(
    readonly status: string,
    detail: string,
  ) {
    super(`${status}: ${JSON.stringify(detail)}`);
  }
}

/** An admin has accepted the loss of versions that this client has seen. See `Client.acknowledgeLoss`. */
export class LossError extends Error {
  override name = "LossError";

  constructor(
    readonly object: string,
    readonly seenVersion: bigint,
    readonly survivingVersion: bigint,
  ) {
    super(`an admin has accepted the loss of versions ${survivingVersion + 1n} to ${seenVersion} of ${JSON.stringify(object)}`);
  }
}

export function check(condition: unknown, flaw: string): asserts condition {
  if (!condition) throw new VerificationError(flaw);
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
