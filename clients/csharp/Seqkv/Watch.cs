#nullable enable
using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Linq;
using System.Runtime.CompilerServices;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>Selects a prefix or a range.</summary>
    public sealed class WatchOptions
    {
        public Bytes Prefix { get; set; }
        public Bytes Start { get; set; }
        /// <summary>Exclusive. Empty means no upper bound.</summary>
        public Bytes End { get; set; }
        /// <summary>
        /// The last version seen. Without it, the first event is a mark with the current version, and the watch has
        /// every commit that begins after WatchAsync returns. WatchAsync then blocks for one round trip. If it gets no
        /// version within 5 s, the enumeration throws.
        /// </summary>
        public long? AfterVersion { get; set; }
        /// <summary>Sets Change.Previous.</summary>
        public bool PreviousValues { get; set; }
        /// <summary>Sets WatchEvent.Label.</summary>
        public bool Labels { get; set; }
    }

    public enum ChangeKind { Put, Delete, DeleteRange }

    /// <summary>A put of Value, a delete, or a delete of the keys from Key up to but excluding End.</summary>
    public sealed class Change
    {
        internal Change(Reply reply)
        {
            Kind = reply[0].Text switch
            {
                "PUT" => ChangeKind.Put,
                "DELETE" => ChangeKind.Delete,
                _ => ChangeKind.DeleteRange,
            };
            (Key, ExpireTimeMicroseconds) = (reply[1].Bytes, reply[3].Number);
            if (Kind == ChangeKind.DeleteRange) End = reply[2].Bytes;
            else Value = reply[2].Bytes;
            if (reply.Elements.Length > 4) Previous = new Item(Key, reply[4][0], reply[4][1], reply[4][2].Number);
        }

        public ChangeKind Kind { get; }
        public Bytes Key { get; }
        public Bytes Value { get; }
        public Bytes End { get; }
        public long ExpireTimeMicroseconds { get; }
        /// <summary>The key just before the change. Null unless it was requested and is known.</summary>
        public Item? Previous { get; }
    }

    /// <summary>A committed transaction, or without changes a mark that all through Version has arrived.</summary>
    public sealed class WatchEvent
    {
        internal WatchEvent(Reply reply)
        {
            (Version, TransactionId, CommitTimeMicroseconds) = (reply[0].Number, reply[1].Text, reply[2].Number);
            Changes = reply[3].Elements.Select(change => new Change(change)).ToArray();
            if (reply.Elements.Length > 4) Label = reply[4].Text;
        }

        internal WatchEvent(long version) => (Version, TransactionId, Changes) = (version, "", Array.Empty<Change>());

        public long Version { get; }
        /// <summary>Empty for the deletes of expired keys.</summary>
        public string TransactionId { get; }
        public long CommitTimeMicroseconds { get; }
        public IReadOnlyList<Change> Changes { get; }
        public string Label { get; } = "";
    }

    internal static class Watch
    {
        public static readonly TimeSpan RetryDelay = TimeSpan.FromMilliseconds(250);

        /// <summary>Unlike the body of an iterator, this runs before the first MoveNextAsync.</summary>
        public static IAsyncEnumerable<WatchEvent> StartPolling(
            NodeSet nodes, WatchOptions options, CancellationToken cancellation)
        {
            // Another client's commit could overtake any request that is still unanswered when this returns.
            var starts = new ConcurrentQueue<Response>();
            if (options.AfterVersion == null) starts.Enqueue(nodes.VersionReader.ReadVersion(cancellation));
            return PollEventsAsync(nodes, options, starts, cancellation);
        }

        /// <summary>The first enumeration takes its start version from starts. A later one reads its own.</summary>
        private static async IAsyncEnumerable<WatchEvent> PollEventsAsync(
            NodeSet nodes, WatchOptions options, ConcurrentQueue<Response> starts,
            [EnumeratorCancellation] CancellationToken cancellation)
        {
            long? startVersion = null;
            if (options.AfterVersion == null)
            {
                if (!starts.TryDequeue(out Response start)) start = nodes.VersionReader.ReadVersion(cancellation);
                cancellation.ThrowIfCancellationRequested();
                startVersion = start.GetReplyOrThrow()[0].Number;
            }
            Command range = new Command().Add("SEQKV.WATCH")
                .Add("PREFIX").Add(options.Prefix).Add("RANGE").Add(options.Start).Add(options.End);
            if (options.PreviousValues) range.Add("WITHPREVIOUS");
            if (options.Labels) range.Add("WITHLABELS");
            for (long? version = options.AfterVersion; ;)
            {
                Command command = new Command().Add(range);
                if (version != null) command.Add("AFTER").Add(version.Value);
                Response response = await nodes
                    .CallAsync(command, cancellation, minTimeoutSeconds: NodeSet.SlowAttemptTimeoutSeconds)
                    .ConfigureAwait(false);
                cancellation.ThrowIfCancellationRequested();
                if (response.Error != null && NodeSet.IsRetryable(response.Error.Reason, true) && !nodes.IsDisposed)
                {
                    await Task.Delay(RetryDelay, cancellation).ConfigureAwait(false);
                    continue;
                }
                var events = Array.ConvertAll(response.GetReplyOrThrow().Elements, reply => new WatchEvent(reply));
                if (version == null && startVersion < events.FirstOrDefault()?.Version)
                {
                    events = new[] { new WatchEvent(startVersion.Value) };
                }
                foreach (WatchEvent next in events)
                {
                    version = next.Version;
                    yield return next;
                }
            }
        }
    }
}
