#nullable enable
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>For a watch without AfterVersion: a version that precedes the client's later commits.</summary>
    internal sealed class WatchStart
    {
        public long? Version { get; set; }
    }

    /// <summary>The watches that have no version yet, and whose first poll a commit could overtake.</summary>
    internal sealed class WatchStartSet
    {
        // pending is also the lock of each Version.
        private readonly HashSet<WatchStart> pending = new();

        /// <summary>Adds a start, and begins to read its version.</summary>
        public WatchStart AddStart(NodeSet nodes)
        {
            var start = new WatchStart();
            lock (pending) pending.Add(start);
            _ = SetVersionsAsync(nodes, new[] { start }, CancellationToken.None);
            return start;
        }

        /// <summary>Removes start. Only the first call returns its version, if it has one.</summary>
        public long? TakeVersion(WatchStart start)
        {
            lock (pending)
            {
                pending.Remove(start);
                long? version = start.Version;
                start.Version = null;
                return version;
            }
        }

        /// <summary>Gives every start a version, or throws. It must precede each commit.</summary>
        public async Task SetAllVersionsAsync(NodeSet nodes, CancellationToken cancellation)
        {
            WatchStart[] starts;
            lock (pending) starts = pending.ToArray();
            if (starts.Length == 0) return;
            (await SetVersionsAsync(nodes, starts, cancellation).ConfigureAwait(false)).GetReplyOrThrow();
        }

        private async Task<Response> SetVersionsAsync(
            NodeSet nodes, WatchStart[] starts, CancellationToken cancellation)
        {
            Response response =
                await nodes.CallAsync(new Command().Add("SEQKV.READ").Add(0), cancellation).ConfigureAwait(false);
            if (response.Error != null) return response;
            lock (pending)
            {
                foreach (WatchStart start in starts)
                {
                    if (pending.Remove(start)) start.Version = response.Reply[0].Number;
                }
            }
            return response;
        }
    }
}
