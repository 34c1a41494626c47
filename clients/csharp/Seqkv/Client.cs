#nullable enable
using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Security.Cryptography.X509Certificates;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    public sealed class ClientOptions
    {
        /// <summary>The host:port addresses of "seqkv node --resp-listen", in order of preference.</summary>
        public IReadOnlyList<string> Endpoints { get; set; } = Array.Empty<string>();
        public string? Token { get; set; }
        /// <summary>Turns TLS on with these authorities: <c>new(new X509Certificate2("ca.crt"))</c>.</summary>
        public X509Certificate2Collection? TlsAuthorities { get; set; }
        /// <summary>Allows sending Token beyond loopback without TLS.</summary>
        public bool Insecure { get; set; }
        /// <summary>Makes all requests yield to those without it, as a job should.</summary>
        public bool Background { get; set; }

        /// <summary>Returns the first command of a connection, or null if it needs none.</summary>
        internal Command? CreateAuthCommand() => string.IsNullOrEmpty(Token) && !Background
            ? null
            : new Command().Add("AUTH").Add(Background ? "background" : "default").Add(Token ?? "");
    }

    public sealed class TransactionOptions
    {
        /// <summary>
        /// Names the business operation. A later transaction with the same key has no effect and gets Duplicate.
        /// </summary>
        public Bytes? IdempotencyKey { get; set; }
        /// <summary>The idempotency key expires this long after the commit.</summary>
        public TimeSpan? IdempotencyTtl { get; set; }
        /// <summary>Up to 128 bytes of text that watches and the history show.</summary>
        public string? Label { get; set; }
        /// <summary>0 means no limit.</summary>
        public int MaxAttempts { get; set; }
        /// <summary>How long after the first lost attempt another may start, or Timeout.InfiniteTimeSpan.</summary>
        public TimeSpan RetryTimeout { get; set; } = TimeSpan.FromSeconds(10);
    }

    /// <summary>A client of one or several nodes. It connects on demand, and threads can share it.</summary>
    public sealed class Client : IDisposable
    {
        private readonly NodeSet nodes;

        public Client(ClientOptions options) => nodes = new NodeSet(options);

        public Client(params string[] endpoints) : this(new ClientOptions { Endpoints = endpoints }) { }

        /// <summary>Closes the connections. Calls in progress fail.</summary>
        public void Dispose() => nodes.Dispose();

        /// <summary>
        /// Runs function and commits its writes as one serializable transaction. After a conflict it runs function
        /// again, in the caller's synchronization context, so function must have no other side effects. The result is
        /// Committed or Duplicate. After any exception but OutcomeUnknownException, nothing was written.
        /// </summary>
        public async Task<Outcome> RunTransactionAsync(
            Func<Transaction, Task> function, TransactionOptions? options = null,
            CancellationToken cancellation = default)
        {
            options ??= new TransactionOptions();
            long startTimestamp = Stopwatch.GetTimestamp();
            Stopwatch? sinceFirstLoss = null;
            for (int attempt = 1; ; attempt++)
            {
                var transaction = new Transaction(nodes, options, startTimestamp, cancellation);
                (Outcome? outcome, SeqkvException? error) = await transaction.RunAsync(function);
                if (outcome?.Status is Status.Committed or Status.Duplicate) return outcome;
                error ??= new OutcomeException(outcome!);
                sinceFirstLoss ??= Stopwatch.StartNew();
                bool hasTimedOut =
                    options.RetryTimeout != Timeout.InfiniteTimeSpan && sinceFirstLoss.Elapsed >= options.RetryTimeout;
                // There is no backoff, because the sequencer orders the retries of conflicting transactions.
                if (error.Reason is not ("CONFLICT" or "ABORTED" or "SNAPSHOT_EXPIRED") ||
                    attempt == options.MaxAttempts || hasTimedOut)
                {
                    throw error;
                }
            }
        }

        /// <summary>RunTransactionAsync for a transaction that only calls Transaction.SetScript.</summary>
        public Task<Outcome> RunScriptAsync(
            string source, Bytes[] keys, Bytes[] arguments, TransactionOptions? options = null,
            CancellationToken cancellation = default) => RunTransactionAsync(transaction =>
            {
                transaction.SetScript(source, keys, arguments);
                return Task.CompletedTask;
            }, options, cancellation);

        /// <summary>Returns the final outcome of a transaction. If it is undecided, it is aborted for good.</summary>
        public async Task<Outcome> GetOutcomeAsync(string transactionId, CancellationToken cancellation = default) =>
            (await QueryOutcomeAsync("SEQKV.GETOUTCOME", transactionId, cancellation).ConfigureAwait(false))!;

        /// <summary>Returns the outcome of a transaction, or null while it is undecided. It changes nothing.</summary>
        public Task<Outcome?> LookupOutcomeAsync(string transactionId, CancellationToken cancellation = default) =>
            QueryOutcomeAsync("SEQKV.LOOKUPOUTCOME", transactionId, cancellation);

        /// <summary>
        /// Returns a view of every acknowledged commit, for reads that take longer than a transaction's 5 s. It throws
        /// a SeqkvException with the reason INCOMPATIBLE on PostgreSQL, and OVERLOADED if 16 are open.
        /// </summary>
        public Task<Snapshot> OpenSnapshotAsync(CancellationToken cancellation = default) =>
            Snapshot.OpenAsync(nodes, cancellation);

        /// <summary>
        /// Yields each transaction that changes a prefix or a range exactly once, in version order, and a progress mark
        /// after at most 1.5 s without one. It resumes by itself after failures. It throws a SeqkvException with the
        /// reason HISTORY_TRUNCATED if the next changes are no longer retained. Without an AfterVersion, this call
        /// blocks until it has the current version, for at most 5 s.
        /// </summary>
        public IAsyncEnumerable<WatchEvent> WatchAsync(
            WatchOptions options, CancellationToken cancellation = default) =>
            Watch.StartPolling(nodes, options, cancellation);

        /// <summary>
        /// Returns one page of the archived transactions that changed a key or a range, newest first. The archive is a
        /// few seconds behind the cluster. The reason of its exception is INCOMPATIBLE if the node has no archive.
        /// </summary>
        public async Task<HistoryPage> ReadHistoryAsync(
            HistoryOptions options, CancellationToken cancellation = default) =>
            new(await History.FetchPageAsync(nodes, options.BuildCommand(), cancellation).ConfigureAwait(false));

        /// <summary>
        /// Yields the items that a range had in the past. The reason of its exception is HISTORY_TRUNCATED if the
        /// archive no longer has that state, and SNAPSHOT_UNKNOWN if it does not have it yet.
        /// </summary>
        public IAsyncEnumerable<Item> ScanAsOfAsync(
            ScanAsOfOptions options, CancellationToken cancellation = default) =>
            History.ScanRowsAsync(nodes, options, cancellation);

        /// <summary>
        /// Creates a named consumer, whose position is stored in the cluster. One that exists with the same Prefix and
        /// PreviousValues keeps its position.
        /// </summary>
        public async Task CreateConsumerAsync(
            string name, ConsumerOptions options, CancellationToken cancellation = default) =>
            await Consumer.SendCreationAsync(nodes, options.BuildCommand(name), cancellation).ConfigureAwait(false);

        /// <summary>
        /// Makes the caller a member of a consumer until it is canceled or function throws. The members divide the keys
        /// among them, and take over from one that has died. It passes the changes to function, in version order for
        /// each key, and commits its writes together with the position, so they take effect exactly once. function can
        /// get the same changes again, so its other effects happen at least once.
        /// </summary>
        public Task RunConsumerAsync(
            string name, Func<Transaction, IReadOnlyList<WatchEvent>, Task> function, MemberOptions? options = null,
            CancellationToken cancellation = default) =>
            Consumer.RunMemberAsync(this, nodes, name, function, options ?? new MemberOptions(), cancellation);

        private async Task<Outcome?> QueryOutcomeAsync(
            string name, string transactionId, CancellationToken cancellation)
        {
            var command = new Command().Add(name).Add(transactionId);
            Reply reply = (await nodes.CallAsync(command, cancellation).ConfigureAwait(false)).GetReplyOrThrow();
            return reply.IsNull ? null : new Outcome(reply);
        }
    }
}
