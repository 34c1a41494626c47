// A promise wrapper around the generated @grpc/grpc-js client that handles unknown outcomes.
import { setTimeout as sleep } from "node:timers/promises";
import { type CallOptions, type ChannelCredentials, Metadata, type ServiceError, credentials, status } from "@grpc/grpc-js";
import { CommitRequest, type CommitResponse, type CreateSnapshotResponse, type DeepPartial, type Entry, KVServiceClient, type Outcome, ReadRequest, type ReadResponse, ScanRequest, type ScanResponse } from "./gen/seqkv/v1/kv.js";

/** The server answers within 5 s, so a longer silence means that the node or the network failed. */
const CALL_TIMEOUT_MS = 6_000;
const RESEND_DELAY_MS = 100;
const MAX_RESPONSE_BYTES = 48 << 20;

/** These reasons prove that the one request they answer was not enqueued. */
const REFUSAL_REASONS = new Set(["INVALID_ARGUMENT", "ID_REUSED", "OVERLOADED", "DISK_FULL", "STANDBY", "UNAUTHENTICATED", "PERMISSION_DENIED"]);

/** The transaction may or may not have committed. Repeat the operation with the same idempotency key. */
export class OutcomeUnknownError extends Error {
  constructor(readonly transactionId: string, cause: unknown) {
    super(`outcome of transaction ${transactionId} is unknown`, { cause });
  }
}

export interface ClientOptions {
  /** For TLS: credentials.createSsl(readFileSync("ca.crt")). */
  credentials?: ChannelCredentials;
  token?: string;
  /** How long commit resends a request that got no answer. The default is 30 s. */
  resendTimeoutMs?: number;
}

type Callback<Response> = (error: ServiceError | null, response: Response) => void;

/** Returns the machine-readable reason of error, or "" if the transport made the error. */
export function getReason(error: unknown): string {
  return (error as Partial<ServiceError>).metadata?.get("seqkv-reason")[0]?.toString() ?? "";
}

/** Returns the first key after those with prefix, or an empty key if there is none. */
function getPrefixEnd(prefix: Buffer): Buffer {
  for (let index = prefix.length - 1; index >= 0; index--) {
    if (prefix[index] !== 0xff) {
      return Buffer.from([...prefix.subarray(0, index), prefix[index]! + 1]);
    }
  }
  return Buffer.alloc(0);
}

export class Client {
  private readonly stub: KVServiceClient;
  private readonly metadata = new Metadata();
  private readonly resendTimeoutMs: number;

  constructor(endpoint: string, options: ClientOptions = {}) {
    this.stub = new KVServiceClient(endpoint, options.credentials ?? credentials.createInsecure(), {
      "grpc.max_receive_message_length": MAX_RESPONSE_BYTES,
      "grpc.initial_reconnect_backoff_ms": RESEND_DELAY_MS,
    });
    this.resendTimeoutMs = options.resendTimeoutMs ?? 30_000;
    if (options.token) {
      this.metadata.set("authorization", `Bearer ${options.token}`);
    }
  }

  close(): void {
    this.stub.close();
  }

  /** Reads keys from one snapshot. The response has the transaction ID for a commit that follows. */
  read(keys: Buffer[]): Promise<ReadResponse> {
    const request = ReadRequest.fromPartial({ keys });
    return this.callMethod<ReadResponse>((options, callback) => this.stub.read(request, this.metadata, options, callback));
  }

  /**
   * Yields every entry with prefix from one long snapshot, which is released when the loop ends. It expires if the
   * loop takes more than 5 minutes for one page, and so also if the process dies.
   */
  async *scanSnapshot(prefix: Buffer, pageSize = 0): AsyncGenerator<Entry> {
    const { snapshotId } = await this.callMethod<CreateSnapshotResponse>((options, callback) =>
      this.stub.createSnapshot({}, this.metadata, options, callback),
    );
    try {
      const request = ScanRequest.fromPartial({ start: prefix, end: getPrefixEnd(prefix), limit: pageSize, snapshotId });
      for (let hasMore = true; hasMore; ) {
        const page = await this.callMethod<ScanResponse>((options, callback) => this.stub.scan(request, this.metadata, options, callback));
        yield* page.entries;
        [request.start, hasMore] = [page.continueKey, page.more];
      }
    } finally {
      // After an error the snapshot expires by itself.
      await this.callMethod((options, callback) => this.stub.releaseSnapshot({ snapshotId }, this.metadata, options, callback)).catch(() => {});
    }
  }

  /**
   * Returns the final outcome of a transaction. A request that gets no answer is resent unchanged,
   * which is safe because an ID has one outcome. Any error but OutcomeUnknownError means "no effect".
   */
  async commit(fields: DeepPartial<CommitRequest> & { transactionId: string }): Promise<Outcome> {
    const request = CommitRequest.fromPartial(fields);
    const deadline = performance.now() + this.resendTimeoutMs;
    for (let attempt = 1; ; attempt++) {
      try {
        const { outcome } = await this.callMethod<CommitResponse>((options, callback) =>
          this.stub.commit(request, this.metadata, options, callback),
        );
        if (!outcome) {
          throw new Error("response has no outcome");
        }
        return outcome;
      } catch (error) {
        // The refusal of a resend says nothing about the earlier attempts.
        if (attempt === 1 && REFUSAL_REASONS.has(getReason(error))) {
          throw error;
        }
        if ((error as Partial<ServiceError>).code === status.OUT_OF_RANGE || performance.now() >= deadline) {
          throw new OutcomeUnknownError(request.transactionId, error);
        }
        await sleep(Math.random() * 2 * RESEND_DELAY_MS);
      }
    }
  }

  private callMethod<Response>(start: (options: Partial<CallOptions>, callback: Callback<Response>) => void): Promise<Response> {
    return new Promise((resolve, reject) => {
      start({ deadline: Date.now() + CALL_TIMEOUT_MS }, (error, response) => (error ? reject(error) : resolve(response)));
    });
  }
}
