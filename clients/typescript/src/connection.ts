// One TLS connection to a node, with many requests under way.
import { once } from "node:events";
import { type Socket, connect as dial, isIP } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { type TLSSocket, connect } from "node:tls";
import { type MessageInitShape, create, fromBinary } from "@bufbuild/protobuf";
import type { Bytes } from "./bytes.js";
import { Credits } from "./credits.js";
import type { Disowned } from "./disowned.js";
import { VerificationError, check, messageOf } from "./errors.js";
import { frame, messages, requestFrame } from "./frames.js";
import { type Hello, HelloSchema, type Reply, ReplySchema, Reply_Status, type Request, RequestSchema } from "./gen/client_pb.js";
import { Kept } from "./kept.js";
import { LARGE_BYTES, type Patience } from "./patience.js";
import { type Profile, parseAddress } from "./profile.js";
import { proxyFor, tunnel } from "./proxy.js";
import type { Deadline } from "./time.js";
import { certificateId } from "./trust.js";

/** Nothing that is written can be taken back, so a request waits while so many bytes may still be on their way. */
const MOST_BACKLOG = 256 * 1024;
/** A large request that waits for another's next attempt looks again this often. */
const HELD_POLL_MS = 10;
/** A leader is told this often that a slow download goes on. */
const TRANSFER_REPORT_MS = 250;
/** Two of these are within the silence after which a node that is short of room tests a connection. */
const KEEP_HEARD_MS = 3000;
/** One word from a node excuses no longer a silence. */
const MOST_BUSY_MS = 10_000;

export type RequestInit = MessageInitShape<typeof RequestSchema>;

/** Why a connection ended. `lasting` means that trying its address again won't help. */
export class ConnectionError extends Error {
  override name = "ConnectionError";
  readonly lasting: boolean;
  /** The dial has failed at once, without reaching a node. */
  readonly refused: boolean;

  constructor(address: string, cause: unknown) {
    const hint = /wrong version number|packet length too long/.test(messageOf(cause)) ? "it does not answer in TLS, so it is no node, or a load balancer adds a PROXY header: " : "";
    super(`${address}: ${hint}${messageOf(cause)}`, { cause });
    this.lasting = cause instanceof VerificationError || /alert (.*certificate|unknown ca)/.test(this.message);
    this.refused = cause instanceof Error && "code" in cause && ["ECONNREFUSED", "ENETUNREACH"].includes(String(cause.code));
  }
}

export class Connection {
  /** Set once the connection has ended. */
  failure: ConnectionError | undefined;
  /** Set once its node has failed to reach a shard. It takes no new calls, and ends when those under way have. */
  retired = false;
  readonly credits = new Credits();
  #asking = 0;
  /** The node has said that it is behind, so its silence is no sign of a failure until then. */
  #busyUntil = 0;
  /** It is missing while the profile is read, and while a proxy makes its tunnel. */
  #socket: TLSSocket | undefined;
  /** TLS runs on this. It counts bytes as they arrive, and the TLS socket only once a whole record has. */
  #wire: Socket | undefined;
  readonly #closed = new AbortController();
  readonly #certificates = new Map<bigint, Bytes>();
  /** Each of these is called with its reply, or with nothing if the connection ends. */
  readonly #awaited = new Map<bigint, (reply?: Reply) => void>();
  readonly #greeted: Promise<true>;
  /** This is called for notices too. */
  readonly #onReply: (reply: Reply) => void;
  readonly #patience: Patience;
  readonly #kept = new Kept();
  #reportsProgress = false;
  #lastTag = 0n;
  /** The bytes that were sent, and how many of those the node is known to have read. */
  #sent = 0;
  #arrived = 0;
  /** So many bytes had been read when the last reply was whole. */
  #deliveredAt = 0;
  /** The Ping that is under way. */
  #probing: Promise<undefined> | undefined;

  constructor(
    readonly address: string,
    profile: Promise<Profile>,
    disowned: Disowned,
    patience: Patience,
    onHello: (hello: Hello) => void,
    onReply: (reply: Reply) => void,
  ) {
    this.#onReply = onReply;
    this.#patience = patience;
    this.#greeted = new Promise((resolve) => {
      this.#receive(profile, disowned, (hello) => {
        onHello(hello);
        resolve(true);
      }).catch((error: unknown) => {
        this.close(error);
        resolve(true);
      });
      this.#closed.signal.addEventListener("abort", () => {
        resolve(true);
      });
    });
    void this.#require(this.#greeted, "no Hello came");
  }

  /**
   * Returns the reply, with its proofs in exported form but not yet verified. It returns nothing
   * if the connection ends, or if the node is alive and has not replied within twice `waitMs`.
   */
  async ask(init: RequestInit, deadline: Deadline, waitMs: number): Promise<Reply | undefined> {
    this.#asking++;
    try {
      return await this.#ask(init, deadline, waitMs);
    } finally {
      this.#asking--;
      this.#closeIfDrained();
    }
  }

  /** It takes new calls. */
  get usable(): boolean {
    return !this.failure && !this.retired;
  }

  #closeIfDrained(): void {
    if (this.retired && this.#asking === 0) this.close(new Error("the node can't reach a shard"));
  }

  async #ask(init: RequestInit, deadline: Deadline, waitMs: number): Promise<Reply | undefined> {
    if (!(await deadline.wait(this.#greeted)) || this.failure) return undefined;
    const request = create(RequestSchema, init);
    const large = request.call.case === "commit" && request.call.value.ciphertext.length > LARGE_BYTES;
    this.#kept.dropSuperseded(request);
    while (!this.#kept.has(request)) {
      if (this.#sent - this.#arrived >= MOST_BACKLOG) await deadline.wait(this.#probe());
      else if (large && this.#kept.awaitsAttempt) await deadline.wait(sleep(HELD_POLL_MS));
      else break;
      if (deadline.passed || this.#closed.signal.aborted) return undefined;
    }
    // Evidence of a rollback is of use even if its caller has gone.
    if (request.object && request.call.case !== "evidence") {
      request.patienceMs = Math.min(Math.max(Math.floor(deadline.leftMs), 1), 2 ** 32 - 1);
    }
    const tag = ++this.#lastTag;
    const reports = request.persists && request.call.case === "read" ? this.#reportDownload(request) : undefined;
    try {
      const reply = this.#send(tag, request);
      // A Ping is answered only after a slow upload or download. The second round gives the node time after the upload.
      for (let round = 0; round < 2; round++) {
        const answer = (await this.#whileBusy(reply, deadline, waitMs)) ?? (await deadline.wait(Promise.race([reply, this.#probe()])));
        if (answer || deadline.passed || this.#closed.signal.aborted) return answer;
      }
      return undefined;
    } finally {
      clearInterval(reports);
      this.#awaited.delete(tag);
    }
  }

  /** Waits for a reply for `waitMs`, and then for as long as the node says that it is behind. */
  async #whileBusy(reply: Promise<Reply | undefined>, deadline: Deadline, waitMs: number): Promise<Reply | undefined> {
    let answer = await deadline.wait(reply, waitMs);
    while (!answer && this.#busyMs > 0 && !deadline.passed && !this.failure) answer = await deadline.wait(reply, this.#busyMs);
    return answer;
  }

  /** Keeps the turn that a read may have, for as long as more of its reply arrives. */
  #reportDownload({ object, keyGeneration, ownAcknowledgement }: Request): NodeJS.Timeout {
    let heard = this.#bytesRead;
    return setInterval(() => {
      if (this.#bytesRead > Math.max(heard, this.#deliveredAt)) this.tell({ object, keyGeneration, ownAcknowledgement, call: { case: "prepare", value: { transferring: true } } });
      heard = this.#bytesRead;
    }, TRANSFER_REPORT_MS);
  }

  /** Pings while replies go on arriving and nothing is sent. A node's test would wait behind those, which a proxy hides from it. */
  #keepHeard(): void {
    let [heard, sent] = [this.#bytesRead, this.#sent];
    const timer = setInterval(() => {
      if (this.#asking > 0 && this.#bytesRead > heard && this.#sent === sent) this.tell({ call: { case: "ping", value: {} } });
      [heard, sent] = [this.#bytesRead, this.#sent];
    }, KEEP_HEARD_MS).unref();
    this.#closed.signal.addEventListener("abort", () => {
      clearInterval(timer);
    });
  }

  /** Sends a request whose reply nobody needs. It follows the node's Hello. */
  tell(init: RequestInit): void {
    const tag = ++this.#lastTag;
    void this.#send(tag, init).then(() => this.#awaited.delete(tag));
  }

  close(cause: unknown): void {
    this.failure ??= new ConnectionError(this.address, cause);
    this.#closed.abort();
    this.#socket?.destroy(this.failure);
    this.#wire?.destroy();
    this.credits.open();
    for (const settle of this.#awaited.values()) settle();
  }

  /** Closes the connection unless a Ping gets an OK. It outlasts the call that began it, whose deadline may be short. */
  #probe(): Promise<undefined> {
    return (this.#probing ??= (async () => {
      const tag = ++this.#lastTag;
      const pong = await this.#require(this.#send(tag, { call: { case: "ping", value: {} } }), "a Ping got no answer");
      if (pong && pong.status !== Reply_Status.OK) this.close(new Error("a Ping got no OK"));
      this.#awaited.delete(tag);
      this.#probing = undefined;
      return undefined;
    })());
  }

  /** Waits for an answer while any bytes arrive, since it may be behind a large reply. A silence closes the connection. */
  async #require<T>(answer: Promise<T>, why: string): Promise<T | undefined> {
    const timer = new AbortController();
    const settled = answer.then((value) => ({ value }));
    try {
      for (;;) {
        const [heard, backlog] = [this.#bytesRead, this.#sent - this.#arrived];
        const result = await Promise.race([settled, sleep(this.#patience.msBehind(backlog, this.#reportsProgress), undefined, { signal: timer.signal })]);
        if (result) return result.value;
        if (this.#bytesRead > heard || this.#busyMs > 0) continue;
        this.#patience.ranOut(backlog);
        this.close(new Error(why));
        return undefined;
      }
    } finally {
      timer.abort();
    }
  }

  #send(tag: bigint, init: RequestInit): Promise<Reply | undefined> {
    if (this.failure) return Promise.resolve(undefined);
    const whole = { ...create(RequestSchema, init), tag, sentMs: performance.now() >>> 0 || 1 };
    const request = this.#kept.shorten(whole);
    const bytes = requestFrame(request);
    this.#socket?.write(bytes);
    const [end, started] = [(this.#sent += bytes.length), performance.now()];
    const backlog = end - this.#arrived;
    return new Promise((resolve) => this.#awaited.set(tag, (reply) => {
      if (reply) {
        this.#kept.answered(request);
        if (reply.ciphertextKept) this.#kept.note(whole);
        this.#arrived = Math.max(this.#arrived, end);
        this.#patience.answered(bytes.length, backlog, performance.now() - started);
      }
      resolve(reply);
    }));
  }

  get #busyMs(): number {
    return Math.max(this.#busyUntil - performance.now(), 0);
  }

  get #bytesRead(): number {
    return this.#wire?.bytesRead ?? 0;
  }

  async #receive(newest: Promise<Profile>, disowned: Disowned, onHello: (hello: Hello) => void): Promise<never> {
    const profile = await newest;
    this.#closed.signal.throwIfAborted();
    const proxy = proxyFor(this.address);
    this.#wire = proxy ? await tunnel(proxy, this.address, this.#closed.signal) : dial(parseAddress(this.address));
    // An ingress may route the connection by this name. No node looks at it.
    const { host } = parseAddress(this.address);
    const servername = isIP(host) ? "" : host.replace(/\.$/, "");
    // OpenSSL would check dates and host names. The certificate is checked below in its place.
    this.#socket = connect({ socket: this.#wire, servername, secureContext: profile.identity, rejectUnauthorized: false });
    this.#socket.setNoDelay().on("error", (error) => {
      this.close(error);
    });
    await once(this.#socket, "secureConnect");
    const certificate = this.#socket.getPeerX509Certificate();
    check(certificate, "the node has no certificate");
    profile.trust.checkCertificate(certificate, "node");
    disowned.checkNode(certificate);
    this.#socket.write(frame(HelloSchema, { wireFormat: 1, level: 1, reportsProgress: true, pingsWhenAsked: true }));

    let hello: Hello | undefined;
    for await (const message of messages(this.#socket)) {
      if (hello) {
        this.#deliver(fromBinary(ReplySchema, message));
        continue;
      }
      hello = fromBinary(HelloSchema, message);
      check(hello.refusal === "", `the node refuses this client: ${JSON.stringify(hello.refusal)}`);
      check(hello.wireFormat === 1, `the node speaks format ${hello.wireFormat}, not 1`);
      this.#reportsProgress = hello.reportsProgress;
      if (hello.connection) this.#keepHeard();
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
    this.#deliveredAt = this.#bytesRead;
    if (reply.busyForMs > 0) this.#busyUntil = performance.now() + Math.min(reply.busyForMs, MOST_BUSY_MS);
    this.credits.hear(reply);
    if (reply.receiving) this.#kept.delayed();
    if (reply.wantsPing) void this.#probe();
    this.#onReply(reply);
    this.#awaited.get(reply.tag)?.(reply);
    // This node can't reach the shard. That holds even if the call has given up meanwhile.
    if (reply.status === Reply_Status.UNAVAILABLE && reply.retryAfterMs === 0) this.retired = true;
    if (this.retired) this.credits.open();
    this.#closeIfDrained();
  }
}
