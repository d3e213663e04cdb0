// One TLS connection to a node, with many requests under way.
import { once } from "node:events";
import { type TLSSocket, connect } from "node:tls";
import { type MessageInitShape, create, fromBinary } from "@bufbuild/protobuf";
import type { Bytes } from "./bytes.js";
import { VerificationError, check, messageOf } from "./errors.js";
import { frame, messages } from "./frames.js";
import { type Hello, HelloSchema, type Reply, ReplySchema, Reply_Status, RequestSchema } from "./gen/client_pb.js";
import { type Profile, parseAddress } from "./profile.js";
import { proxyFor, tunnel } from "./proxy.js";
import type { Deadline } from "./time.js";
import { certificateId } from "./trust.js";

export type RequestInit = MessageInitShape<typeof RequestSchema>;

/** Why a connection ended. `lasting` means that trying its address again won't help. */
export class ConnectionError extends Error {
  override name = "ConnectionError";
  readonly lasting: boolean;

  constructor(address: string, cause: unknown) {
    super(`${address}: ${messageOf(cause)}`, { cause });
    this.lasting = cause instanceof VerificationError || /alert (.*certificate|unknown ca)/.test(this.message);
  }
}

export class Connection {
  /** Set once the connection has ended. */
  failure: ConnectionError | undefined;
  /** It is missing while a proxy makes its tunnel. */
  #socket: TLSSocket | undefined;
  readonly #closed = new AbortController();
  readonly #certificates = new Map<bigint, Bytes>();
  /** Each of these is called with its reply, or with nothing if the connection ends. */
  readonly #awaited = new Map<bigint, (reply?: Reply) => void>();
  readonly #greeted: Promise<true>;
  /** This is called for notices too. */
  readonly #onReply: (reply: Reply) => void;
  #lastTag = 0n;

  constructor(
    readonly address: string,
    profile: Profile,
    onHello: (hello: Hello) => void,
    onReply: (reply: Reply) => void,
  ) {
    this.#onReply = onReply;
    this.#greeted = new Promise((resolve) => {
      this.#receive(profile, (hello) => {
        onHello(hello);
        resolve(true);
      }).catch((error: unknown) => {
        this.close(error);
        resolve(true);
      });
    });
  }

  /**
   * Returns the reply, with its proofs in exported form but not yet verified. It returns nothing
   * after a silence of about `patienceMs`, or if the connection ends.
   */
  async ask(request: RequestInit, deadline: Deadline, patienceMs: number): Promise<Reply | undefined> {
    const greeted = await deadline.wait(this.#greeted, patienceMs);
    if (!greeted) this.#giveUp(deadline, "no Hello came");
    if (!greeted || this.failure) return undefined;

    const tag = ++this.#lastTag;
    const pingTag = ++this.#lastTag;
    try {
      const reply = this.#send(tag, request);
      const prompt = await deadline.wait(reply, patienceMs);
      if (prompt ?? deadline.passed) return prompt;

      const heard = this.#bytesRead;
      const pong = this.#send(pingTag, { call: { case: "ping", value: {} } });
      const late = await deadline.wait(Promise.race([reply, pong]), patienceMs);
      if (late?.tag === tag) return late;
      // Bytes that are still arriving may be a large reply, with the Ping's behind it.
      const alive = late ? late.status === Reply_Status.OK : this.#bytesRead > heard;
      if (!alive) this.#giveUp(deadline, "a Ping got no OK");
      return undefined;
    } finally {
      this.#awaited.delete(tag);
      this.#awaited.delete(pingTag);
    }
  }

  close(cause: unknown): void {
    this.failure ??= new ConnectionError(this.address, cause);
    this.#closed.abort();
    this.#socket?.destroy(this.failure);
    for (const settle of this.#awaited.values()) settle();
  }

  /** A wait that one call's deadline cut short says nothing about the connection, which others share. */
  #giveUp(deadline: Deadline, why: string): void {
    if (!deadline.passed) this.close(new Error(why));
  }

  #send(tag: bigint, request: RequestInit): Promise<Reply | undefined> {
    if (this.failure) return Promise.resolve(undefined);
    this.#socket?.write(frame(RequestSchema, { ...create(RequestSchema, request), tag }));
    return new Promise((resolve) => this.#awaited.set(tag, resolve));
  }

  get #bytesRead(): number {
    return this.#socket?.bytesRead ?? 0;
  }

  async #receive(profile: Profile, onHello: (hello: Hello) => void): Promise<never> {
    const proxy = proxyFor(this.address);
    const way = proxy ? { socket: await tunnel(proxy, this.address, this.#closed.signal) } : parseAddress(this.address);
    // OpenSSL would check dates and host names. The certificate is checked below in its place.
    this.#socket = connect({ ...way, secureContext: profile.identity, rejectUnauthorized: false });
    this.#socket.setNoDelay().on("error", (error) => {
      this.close(error);
    });
    await once(this.#socket, "secureConnect");
    const certificate = this.#socket.getPeerX509Certificate();
    check(certificate, "the node has no certificate");
    profile.trust.checkCertificate(certificate, "node");
    this.#socket.write(frame(HelloSchema, { wireFormat: 1, level: 1 }));

    let hello: Hello | undefined;
    for await (const message of messages(this.#socket)) {
      if (hello) {
        this.#deliver(fromBinary(ReplySchema, message));
        continue;
      }
      hello = fromBinary(HelloSchema, message);
      check(hello.refusal === "", `the node refuses this client: ${JSON.stringify(hello.refusal)}`);
      check(hello.wireFormat === 1, `the node speaks format ${hello.wireFormat}, not 1`);
      onHello(hello);
    }
    throw new Error("the node closed the connection");
  }

  #deliver(reply: Reply): void {
    for (const certificate of reply.certificates) this.#certificates.set(certificateId(certificate), Buffer.from(certificate));
    if (reply.tag === 0n && reply.status !== Reply_Status.OK) throw new Error(`protocol error: ${JSON.stringify(reply.detail)}`);
    for (const proof of reply.proofs) {
      proof.certificate = this.#certificates.get(proof.signer) ?? proof.certificate;
      proof.format = 1;
    }
    this.#onReply(reply);
    this.#awaited.get(reply.tag)?.(reply);
  }
}
