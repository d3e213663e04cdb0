export { type CallOptions, Client, type CommitOptions, type GetOptions, type ResolveOptions } from "./client.js";
export { LossError, StatusError, VerificationError } from "./errors.js";
export { stringify, verify } from "./json.js";
export type { Version } from "./read.js";
export type { Reason } from "./statement.js";
export type { Closed, Closure, Committed, Decision, ProvenVerdict, Receipt, Reused, Unknown, Verdict } from "./verdict.js";
export { matchesContents } from "./verdict.js";
