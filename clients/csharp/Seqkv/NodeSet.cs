#nullable enable
using System;
using System.Diagnostics;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>
    /// Sends each command to the first node. It moves on while a node fails, and returns once the first serves.
    /// </summary>
    internal sealed class NodeSet : IDisposable
    {
        // The first attempt timeout of a command that a healthy node can take 1.5 s to answer.
        public const double SlowAttemptTimeoutSeconds = 3;
        public const double CallTimeoutSeconds = 5;
        private const double OutageTimeoutSeconds = 30;
        // How long a silent node delays a call when there is another node. It doubles with every attempt.
        public const double FirstAttemptTimeoutSeconds = 0.5;
        // The longest pause after every node has failed.
        public const double MaxRoundDelaySeconds = 0.05;
        // The time between two probes of the first node while commands go to another one.
        private const double ProbeIntervalSeconds = 2;

        private readonly ClientOptions options;
        private readonly Uri[] addresses;
        // connections is also the lock of random, probeAge and isDisposed.
        private readonly Connection?[] connections;
        private readonly Random random = new Random();
        // The time since the first node failed or was probed.
        private readonly Stopwatch probeAge = new Stopwatch();
        private readonly UploadHistory uploads = new UploadHistory();
        private bool isDisposed;
        private int preferredIndex;
        // 1 while LeaveNodeIfFailedAsync runs.
        private int nodeCheckCount;

        public NodeSet(ClientOptions options)
        {
            this.options = options;
            addresses = options.Endpoints.Select(ParseEndpoint).ToArray();
            if (addresses.Length == 0) throw new ArgumentException("Endpoints is empty, expected host:port");
            connections = new Connection?[2 * addresses.Length];
            HedgeResumeTimes = new long[addresses.Length];
            VersionReader = new VersionReader(this, addresses, options);
        }

        public bool IsDisposed => Volatile.Read(ref isDisposed);
        public int EndpointCount => addresses.Length;
        /// <summary>For each endpoint, the Stopwatch timestamp before which it gets no hedge.</summary>
        public long[] HedgeResumeTimes { get; }
        public VersionReader VersionReader { get; }
        public VersionFloor Floor { get; } = new VersionFloor();

        private Uri ParseEndpoint(string endpoint)
        {
            if (!Uri.TryCreate("resp://" + endpoint, UriKind.Absolute, out Uri address) || address.Port < 0)
            {
                throw new ArgumentException($"endpoint is \"{endpoint}\", expected host:port");
            }
            bool isProtected = options.TlsAuthorities != null || options.Insecure || address.IsLoopback;
            return string.IsNullOrEmpty(options.Token) || isProtected ? address : throw new ArgumentException(
                $"cannot send a token to {endpoint} without TLS; set TlsAuthorities or Insecure");
        }

        public void Dispose()
        {
            lock (connections)
            {
                isDisposed = true;
                foreach (Connection? connection in connections) connection?.Dispose();
            }
            VersionReader.Dispose();
        }

        private TimeSpan GetRandomDelay(double limitSeconds)
        {
            lock (connections) return TimeSpan.FromSeconds(random.NextDouble() * limitSeconds);
        }

        /// <summary>
        /// index is that of the endpoint. Adding EndpointCount selects a connection that carries only hedges, so that
        /// closing it stops their replies and fails no attempt.
        /// </summary>
        public Connection? GetConnection(int index)
        {
            lock (connections)
            {
                if (isDisposed) return null;
                if (connections[index]?.IsClosed != false)
                {
                    connections[index] = new Connection(addresses[index % addresses.Length], options, Floor);
                }
                return connections[index];
            }
        }

        public int SelectNode()
        {
            int index = Volatile.Read(ref preferredIndex);
            if (index == 0) return index;
            lock (connections)
            {
                if (probeAge.Elapsed.TotalSeconds < ProbeIntervalSeconds) return index;
                probeAge.Restart();
            }
            _ = ProbeFirstNodeAsync();
            return index;
        }

        private async Task ProbeFirstNodeAsync()
        {
            Response response = await ProbeNodeAsync(0, 0).ConfigureAwait(false);
            if (response.Error == null) Volatile.Write(ref preferredIndex, 0);
        }

        /// <summary>Reads no keys. Other answers of the node extend the timeout up to maxTimeoutSeconds.</summary>
        private Task<Response> ProbeNodeAsync(int index, double maxTimeoutSeconds)
        {
            var elapsed = Stopwatch.StartNew();
            return GetConnection(index)?.SendAsync(
                new Command().Add("SEQKV.READ").Add(0), TimeSpan.FromSeconds(FirstAttemptTimeoutSeconds),
                () => TimeSpan.FromSeconds(maxTimeoutSeconds) - elapsed.Elapsed, CancellationToken.None)
                ?? Task.FromResult(NewCanceledResponse(false));
        }

        /// <summary>
        /// Follows a canceled call, which says nothing about its node. Without this probe, callers that always cancel
        /// before the attempt timeout would stay on a silent node.
        /// </summary>
        private async Task LeaveNodeIfFailedAsync(int index)
        {
            if (Interlocked.Exchange(ref nodeCheckCount, 1) == 1) return;
            try
            {
                Response response = await ProbeNodeAsync(index, CallTimeoutSeconds).ConfigureAwait(false);
                if (response.Error != null && IsRetryable(response.Error.Reason, false)) LeaveNode(index);
            }
            finally
            {
                Volatile.Write(ref nodeCheckCount, 0);
            }
        }

        /// <summary>Prefers the node after the one with index, unless another call has already moved on.</summary>
        public void LeaveNode(int index) => ReplaceNode(index, (index + 1) % addresses.Length);

        public void ReplaceNode(int index, int nextIndex)
        {
            if (index == 0)
            {
                lock (connections) probeAge.Restart();
            }
            Interlocked.CompareExchange(ref preferredIndex, nextIndex, index);
        }

        public static Response NewCanceledResponse(bool mayHaveRun) =>
            new Response(new SeqkvException("CANCELED", "call canceled or client disposed"), mayHaveRun);

        /// <summary>
        /// Repeats command, which is safe because an ID has one outcome. With outlastsOutage it lasts longer and also
        /// retries refusals, for a command whose failure is costly.
        /// </summary>
        public async Task<Response> CallAsync(
            Command command, CancellationToken cancellation, bool outlastsOutage = false,
            double minTimeoutSeconds = FirstAttemptTimeoutSeconds)
        {
            var elapsed = Stopwatch.StartNew();
            double timeoutSeconds =
                addresses.Length == 1 || uploads.IsSlow(command.ByteCount) ? CallTimeoutSeconds : minTimeoutSeconds;
            Response response = await RunAttemptsAsync(command, outlastsOutage, timeoutSeconds, elapsed, cancellation)
                .ConfigureAwait(false);
            uploads.RecordCall(command.ByteCount, elapsed.Elapsed);
            return response;
        }

        private async Task<Response> RunAttemptsAsync(
            Command command, bool outlastsOutage, double timeoutSeconds, Stopwatch elapsed,
            CancellationToken cancellation)
        {
            TimeSpan GetRemaining() =>
                TimeSpan.FromSeconds(outlastsOutage ? OutageTimeoutSeconds : CallTimeoutSeconds) - elapsed.Elapsed;
            bool mayHaveRun = false;
            SeqkvException? lastError = null;
            for (int attempt = 1, index = SelectNode(); ; attempt++)
            {
                Connection? connection = cancellation.IsCancellationRequested ? null : GetConnection(index);
                if (connection == null) return NewCanceledResponse(mayHaveRun);
                var slowTransfer = addresses.Length == 1
                    ? null : new TaskCompletionSource<Response>(TaskCreationOptions.RunContinuationsAsynchronously);
                Task<Response> pending = connection
                    .SendAsync(command, TimeSpan.FromSeconds(timeoutSeconds), GetRemaining, cancellation, slowTransfer);
                if (slowTransfer != null &&
                    await Task.WhenAny(pending, slowTransfer.Task).ConfigureAwait(false) != pending)
                {
                    pending = new Hedger(this, command, connection, index).RunHedgesAsync(pending);
                }
                Response response = await pending.ConfigureAwait(false);
                if (response.Error == null) return response;
                // A refusal speaks only for the request that it answers, not for an earlier one.
                mayHaveRun |= response.MayHaveRun;
                if (!IsRetryable(response.Error.Reason, outlastsOutage))
                {
                    return new Response(response.Error, mayHaveRun);
                }
                if (cancellation.IsCancellationRequested)
                {
                    _ = LeaveNodeIfFailedAsync(index);
                    return NewCanceledResponse(mayHaveRun);
                }
                // The deadline shortens the last attempt, whose timeout says less than an earlier error.
                if (lastError == null || response.Error.Reason != "DEADLINE_EXCEEDED") lastError = response.Error;
                // An attempt that the deadline has shortened can time out on a healthy node.
                if (timeoutSeconds >= FirstAttemptTimeoutSeconds) LeaveNode(index);
                index = (index + 1) % addresses.Length;
                if (attempt % addresses.Length == 0)
                {
                    await Task.Delay(GetRandomDelay(MaxRoundDelaySeconds), CancellationToken.None)
                        .ConfigureAwait(false);
                }
                double remainingSeconds = GetRemaining().TotalSeconds;
                timeoutSeconds = Math.Min(Math.Min(2 * timeoutSeconds, CallTimeoutSeconds), remainingSeconds);
                if (timeoutSeconds <= 0) return new Response(lastError, mayHaveRun);
            }
        }

        public static bool IsRetryable(string reason, bool outlastsOutage) =>
            reason is "UNAVAILABLE" or "DEADLINE_EXCEEDED" or "CANCELED" or "OUTCOME_UNKNOWN" or "STANDBY" ||
            (outlastsOutage && reason is "OVERLOADED" or "DISK_FULL");
    }
}
