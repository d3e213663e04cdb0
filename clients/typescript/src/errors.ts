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

/** An admin has accepted the loss of versions that this client has seen, or may have. See `Client.acknowledgeLoss`. */
export class LossError extends Error {
  override name = "LossError";

  constructor(
    readonly object: string,
    /** This is 0 if the client has proof of no lost version. Versions of any of its name's objects may be gone all the same. */
    readonly seenVersion: bigint,
    /** Absent if a history retention has since dropped it. */
    readonly survivingVersion: bigint | undefined,
    /** So much has been dropped that the shard can't tell whether the seen version came through. */
    readonly uncertain: boolean,
    /** The shard's new epoch. Proofs from before it are given up with the acknowledgement. */
    readonly epoch = Infinity,
  ) {
    const versions = survivingVersion === undefined ? `version ${seenVersion} and perhaps earlier ones` : `versions ${survivingVersion + 1n} to ${seenVersion}`;
    const what = seenVersion === 0n ? "versions of any object" : `${versions} of ${JSON.stringify(object)}`;
    super(`an admin has accepted ${uncertain ? "a loss that may have taken" : "the loss of"} ${what}`);
  }
}

export function check(condition: unknown, flaw: string): asserts condition {
  if (!condition) throw new VerificationError(flaw);
}

export function messageOf(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
