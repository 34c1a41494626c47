#nullable enable
using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>
    /// Reads the current version while its caller blocks. It needs no thread of the pool, because callers can block
    /// all of those. Threads can share it.
    /// </summary>
    internal sealed class VersionReader : IDisposable
    {
        private const int MaxIdleConnections = 4;

        private readonly NodeSet nodes;
        private readonly Uri[] addresses;
        private readonly ClientOptions options;
        // idleConnections is also the lock of isDisposed. The oldest comes first.
        private readonly List<BlockingConnection> idleConnections = new();
        private bool isDisposed;

        public VersionReader(NodeSet nodes, Uri[] addresses, ClientOptions options) =>
            (this.nodes, this.addresses, this.options) = (nodes, addresses, options);

        public void Dispose()
        {
            lock (idleConnections)
            {
                isDisposed = true;
                CloseSurplusConnections();
            }
        }

        /// <summary>Returns the response to a read of no keys. Earlier attempts go on while the next runs.</summary>
        public Response ReadVersion(CancellationToken cancellation)
        {
            var elapsed = Stopwatch.StartNew();
            var attempts = new List<Task<Response>>();
            var response = new Response(new SeqkvException("DEADLINE_EXCEEDED", "no endpoint has answered"), false);
            for (int attempt = 0, index = nodes.SelectNode(); ; attempt++, index = (index + 1) % addresses.Length)
            {
                if (cancellation.IsCancellationRequested || nodes.IsDisposed) return NodeSet.NewCanceledResponse(false);
                double now = elapsed.Elapsed.TotalSeconds;
                if (now >= NodeSet.CallTimeoutSeconds) return response;
                double endSeconds = Math.Min(now + NodeSet.FirstAttemptTimeoutSeconds, NodeSet.CallTimeoutSeconds);
                Task<Response> latest = StartAttempt(addresses[index], attempt / addresses.Length);
                attempts.Add(latest);
                while (attempts.Contains(latest) &&
                    TakeResponse(attempts, endSeconds - elapsed.Elapsed.TotalSeconds, cancellation) is Response next)
                {
                    response = next;
                    if (response.Error == null || !NodeSet.IsRetryable(response.Error.Reason, true)) return response;
                }
                if (cancellation.IsCancellationRequested) continue;
                // An attempt that the deadline has shortened can time out on a healthy node.
                if (endSeconds < NodeSet.CallTimeoutSeconds) nodes.LeaveNode(index);
                if ((attempt + 1) % addresses.Length == 0)
                {
                    Thread.Sleep(TimeSpan.FromSeconds(NodeSet.MaxRoundDelaySeconds));
                }
            }
        }

        /// <summary>Removes the first attempt that ends. It returns null after the timeout or a cancellation.</summary>
        private static Response? TakeResponse(
            List<Task<Response>> attempts, double timeoutSeconds, CancellationToken cancellation)
        {
            try
            {
                int milliseconds = (int)Math.Ceiling(1000 * Math.Max(timeoutSeconds, 0));
                int index = Task.WaitAny(attempts.ToArray(), milliseconds, cancellation);
                if (index < 0) return null;
                Response response = attempts[index].Result;
                attempts.RemoveAt(index);
                return response;
            }
            catch (OperationCanceledException)
            {
                return null;
            }
        }

        private Task<Response> StartAttempt(Uri address, int round) => Task.Factory.StartNew(
            () => RunAttempt(address, round), CancellationToken.None, TaskCreationOptions.LongRunning,
            TaskScheduler.Default);

        private Response RunAttempt(Uri address, int round)
        {
            BlockingConnection? connection = TakeIdleConnection(address);
            try
            {
                connection ??= new BlockingConnection(address, round, options);
                long floor = nodes.Floor.Version;
                Reply reply = connection.Call(new Command().Add("SEQKV.READ").Add(0));
                lock (idleConnections)
                {
                    idleConnections.Add(connection);
                    CloseSurplusConnections();
                }
                SeqkvException? refusal = VersionFloor.CheckVersion(reply[0].Number, floor);
                return refusal == null ? new Response(reply) : new Response(refusal, false);
            }
            catch (Exception error)
            {
                connection?.Dispose();
                string message = $"endpoint {address.Authority}: {error.Message}";
                return new Response(error as SeqkvException ?? new SeqkvException("UNAVAILABLE", message, error), false);
            }
        }

        private BlockingConnection? TakeIdleConnection(Uri address)
        {
            lock (idleConnections)
            {
                BlockingConnection? connection = idleConnections.FindLast(idle => idle.Address == address);
                if (connection != null) idleConnections.Remove(connection);
                return connection;
            }
        }

        private void CloseSurplusConnections()
        {
            while (idleConnections.Count > (isDisposed ? 0 : MaxIdleConnections))
            {
                idleConnections[0].Dispose();
                idleConnections.RemoveAt(0);
            }
        }
    }
}
