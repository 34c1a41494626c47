#nullable enable
using System;
using System.Diagnostics;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>Repeats a command at the other endpoints while the reply to one attempt is slow to arrive.</summary>
    internal sealed class Hedger
    {
        // The factor by which a hedge must be faster than its attempt. A slower one may only take bandwidth from it.
        private const int MinSpeedup = 2;
        // At most MaxSlowHedges per round end for being too slow.
        private const int MaxSlowHedges = 2, ChecksPerRound = 12;
        // How long no call sends a hedge to an endpoint after one was too slow.
        private static readonly long SlowHedgePauseTicks = (long)(2.25 * Stopwatch.Frequency);
        private static readonly TimeSpan CheckInterval = TimeSpan.FromMilliseconds(250);
        private static readonly TimeSpan SilenceTimeout = TimeSpan.FromSeconds(1);

        private readonly NodeSet nodes;
        private readonly Command command;
        private readonly Connection attemptConnection;
        private readonly int attemptIndex;
        private int hedgeIndex;
        private Connection? hedgeConnection;
        // It is null between two hedges.
        private Task<Response>? hedge;
        // The rates are compared from the first check that finds input.
        private long lastBytes, hedgeStartBytes, attemptStartBytes;

        public Hedger(NodeSet nodes, Command command, Connection attemptConnection, int attemptIndex)
        {
            (this.nodes, this.command, this.attemptConnection) = (nodes, command, attemptConnection);
            this.attemptIndex = hedgeIndex = attemptIndex;
        }

        /// <summary>Returns the response of attempt, unless a hedge succeeds first.</summary>
        public async Task<Response> RunHedgesAsync(Task<Response> attempt)
        {
            for (int checkCount = 0, slowCount = 0; !attempt.IsCompleted; checkCount++)
            {
                if (hedge != null && IsTooSlow())
                {
                    long resumeTime = Stopwatch.GetTimestamp() + SlowHedgePauseTicks;
                    Volatile.Write(ref nodes.HedgeResumeTimes[hedgeIndex], resumeTime);
                    StopHedge();
                    slowCount++;
                }
                if (checkCount % ChecksPerRound == 0) slowCount = 0;
                if (hedge == null && slowCount < Math.Min(MaxSlowHedges, nodes.EndpointCount - 1) && !TrySendHedge())
                {
                    slowCount++;
                }
                Task delay = Task.Delay(CheckInterval, CancellationToken.None);
                if (await Task.WhenAny(attempt, hedge ?? attempt, delay).ConfigureAwait(false) != hedge) continue;
                Response hedged = await hedge.ConfigureAwait(false);
                if (hedged.Error == null)
                {
                    nodes.ReplaceNode(attemptIndex, hedgeIndex);
                    return hedged;
                }
                hedge = null;
                await Task.WhenAny(attempt, delay).ConfigureAwait(false);
            }
            StopHedge();
            Response response = await attempt.ConfigureAwait(false);
            // A refusal of the attempt says nothing about its hedges.
            return response.Error == null ? response : new Response(response.Error, true);
        }

        private void StopHedge()
        {
            if (hedge != null) hedgeConnection!.Dispose();
            hedge = null;
        }

        private bool IsTooSlow()
        {
            long hedgeBytes = hedgeConnection!.PartialInputBytes, attemptBytes = attemptConnection.PartialInputBytes;
            if (hedgeBytes == lastBytes) return false;
            lastBytes = hedgeBytes;
            if (hedgeStartBytes != 0)
            {
                return hedgeBytes - hedgeStartBytes <= MinSpeedup * (attemptBytes - attemptStartBytes);
            }
            (hedgeStartBytes, attemptStartBytes) = (hedgeBytes, attemptBytes);
            return false;
        }

        private bool TrySendHedge()
        {
            hedgeIndex = (hedgeIndex + 1) % nodes.EndpointCount;
            if (hedgeIndex == attemptIndex) hedgeIndex = (hedgeIndex + 1) % nodes.EndpointCount;
            if (Stopwatch.GetTimestamp() < Volatile.Read(ref nodes.HedgeResumeTimes[hedgeIndex])) return false;
            hedgeConnection = nodes.GetConnection(nodes.EndpointCount + hedgeIndex);
            if (hedgeConnection == null) return false;
            (lastBytes, hedgeStartBytes) = (hedgeConnection.PartialInputBytes, 0);
            // The end of the attempt limits the hedge.
            hedge = hedgeConnection.SendAsync(command, SilenceTimeout, () => SilenceTimeout, CancellationToken.None);
            return true;
        }
    }
}
