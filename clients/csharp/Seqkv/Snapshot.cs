#nullable enable
using System;
using System.Collections.Generic;
using System.Runtime.CompilerServices;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>
    /// A read-only view of one version that lasts up to 24 hours. Threads can share it. It is released when it is
    /// disposed or garbage-collected, or 5 minutes after the client is disposed or the process ends.
    /// Reads then throw a SeqkvException with the reason SNAPSHOT_EXPIRED.
    /// </summary>
    public sealed class Snapshot : IAsyncDisposable, IDisposable
    {
        // A snapshot expires after 5 minutes without a read, so several renewals can fail.
        private static readonly TimeSpan RenewalInterval = TimeSpan.FromMinutes(1);

        private readonly NodeSet nodes;
        // Its callback does not refer to this object, which can therefore be garbage-collected.
        private readonly Timer renewalTimer;

        private Snapshot(NodeSet nodes, Reply reply)
        {
            (this.nodes, Version, Id) = (nodes, reply[0].Number, reply[1].Text);
            Command renewal = new Command().Add("SEQKV.READ").Add(0).Add("SNAPSHOT").Add(Id);
            renewalTimer = new Timer(
                state => _ = nodes.CallAsync(renewal, CancellationToken.None), null, RenewalInterval, RenewalInterval);
        }

        ~Snapshot() => _ = ReleaseAsync();

        /// <summary>The last commit in the snapshot.</summary>
        public long Version { get; }
        public string Id { get; }

        internal static async Task<Snapshot> OpenAsync(NodeSet nodes, CancellationToken cancellation)
        {
            // Each resend can create another snapshot, which counts toward the limit until it expires.
            Response response = await nodes.CallAsync(new Command().Add("SEQKV.CREATESNAPSHOT"), cancellation,
                minTimeoutSeconds: NodeSet.SlowAttemptTimeoutSeconds).ConfigureAwait(false);
            return new Snapshot(nodes, response.GetReplyOrThrow());
        }

        /// <summary>Releases the snapshot, and ends within 5 s. After an error it expires by itself.</summary>
        public ValueTask DisposeAsync()
        {
            GC.SuppressFinalize(this);
            return new ValueTask(ReleaseAsync());
        }

        /// <summary>Is like DisposeAsync, but blocks.</summary>
        public void Dispose()
        {
            GC.SuppressFinalize(this);
            ReleaseAsync().Wait();
        }

        public async Task<Item> GetAsync(Bytes key, CancellationToken cancellation = default) =>
            (await GetManyAsync(new[] { key }, cancellation).ConfigureAwait(false))[0];

        /// <summary>Reads keys in one round trip.</summary>
        public async Task<Item[]> GetManyAsync(Bytes[] keys, CancellationToken cancellation = default)
        {
            var command = new Command().Add("SEQKV.READ").Add(keys.Length);
            foreach (Bytes key in keys) command.Add(key);
            return Item.DecodeItems(keys, await ReadAsync(command, cancellation).ConfigureAwait(false));
        }

        /// <summary>Yields every item that options select. Their Limit is the number of rows per page.</summary>
        public async IAsyncEnumerable<Item> ScanAllAsync(
            ScanOptions options, [EnumeratorCancellation] CancellationToken cancellation = default)
        {
            Command scan = options.BuildCommand().Add("CONTINUE");
            for (byte[]? continueKey = Array.Empty<byte>(); continueKey != null;)
            {
                Command command = new Command().Add(scan).Add(continueKey);
                var page = new Page(await ReadAsync(command, cancellation).ConfigureAwait(false));
                foreach (Item item in page.Items) yield return item;
                continueKey = page.ContinueKey;
            }
        }

        private Task<Response> ReleaseAsync()
        {
            renewalTimer.Dispose();
            return nodes.CallAsync(new Command().Add("SEQKV.RELEASESNAPSHOT").Add(Id), CancellationToken.None);
        }

        private async Task<Reply> ReadAsync(Command command, CancellationToken cancellation) =>
            (await nodes.CallAsync(command.Add("SNAPSHOT").Add(Id), cancellation, outlastsOutage: true)
                .ConfigureAwait(false)).GetReplyOrThrow();
    }
}
