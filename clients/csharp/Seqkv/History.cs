#nullable enable
using System.Collections.Generic;
using System.Linq;
using System.Runtime.CompilerServices;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>Selects Key, Prefix, or the keys from Start up to but excluding End (empty: no bound).</summary>
    public sealed class HistoryOptions
    {
        public Bytes? Key { get; set; }
        public Bytes Prefix { get; set; }
        public Bytes Start { get; set; }
        public Bytes End { get; set; }
        /// <summary>The bounds of versions and commit times are inclusive. 0 means no bound.</summary>
        public long MinVersion { get; set; }
        public long MaxVersion { get; set; }
        public long SinceMicroseconds { get; set; }
        public long UntilMicroseconds { get; set; }
        /// <summary>Up to 1,000 transactions. 0 means 100.</summary>
        public int Limit { get; set; }
        public bool OldestFirst { get; set; }
        /// <summary>Saves the lookup of Change.Previous.</summary>
        public bool OmitPrevious { get; set; }
        /// <summary>That of the previous page.</summary>
        public long ContinueVersion { get; set; }

        internal Command BuildCommand()
        {
            Command command = new Command().Add("SEQKV.HISTORY")
                .Add("PREFIX").Add(Prefix).Add("RANGE").Add(Start).Add(End)
                .Add("MIN-VERSION").Add(MinVersion).Add("MAX-VERSION").Add(MaxVersion)
                .Add("SINCE").Add(SinceMicroseconds).Add("UNTIL").Add(UntilMicroseconds)
                .Add("LIMIT").Add(Limit).Add("CONTINUE").Add(ContinueVersion);
            if (Key is Bytes key) command.Add("KEY").Add(key);
            if (OldestFirst) command.Add("OLDEST-FIRST");
            if (OmitPrevious) command.Add("OMIT-PREVIOUS");
            return command;
        }
    }

    /// <summary>
    /// A transaction with its changes in the requested range, and what it wrote or deleted outside that. A range delete
    /// follows a delete of each key that it removed, and has no Previous if those are incomplete.
    /// </summary>
    public sealed class HistoryEntry
    {
        internal HistoryEntry(Reply reply)
        {
            Event = new WatchEvent(reply);
            OtherKeys = reply[5].Elements.Select(key => key.Bytes).ToArray();
            OtherRanges = reply[6].Elements.Select(range => (range[0].Bytes, range[1].Bytes)).ToArray();
        }

        public WatchEvent Event { get; }
        public IReadOnlyList<Bytes> OtherKeys { get; }
        public IReadOnlyList<(Bytes Start, Bytes End)> OtherRanges { get; }
    }

    /// <summary>One page of a history. It may be short or empty although another follows.</summary>
    public sealed class HistoryPage
    {
        internal HistoryPage(Reply reply)
        {
            Entries = reply[0].Elements.Select(entry => new HistoryEntry(entry)).ToArray();
            (ContinueVersion, StartVersion, EndVersion) = (reply[1].Number, reply[2].Number, reply[4].Number);
            (StartTimeMicroseconds, EndTimeMicroseconds) = (reply[3].Number, reply[5].Number);
            (FirstMissingVersion, LastMissingVersion) = (reply[6].Number, reply[7].Number);
        }

        public IReadOnlyList<HistoryEntry> Entries { get; }
        /// <summary>Selects the next page. It is 0 after the last.</summary>
        public long ContinueVersion { get; }
        /// <summary>The archive has the commits after this version through EndVersion.</summary>
        public long StartVersion { get; }
        public long StartTimeMicroseconds { get; }
        public long EndVersion { get; }
        public long EndTimeMicroseconds { get; }
        /// <summary>
        /// Unless it is 0, the archive has lost this through LastMissingVersion, between this page and the next.
        /// </summary>
        public long FirstMissingVersion { get; }
        public long LastMissingVersion { get; }
    }

    /// <summary>Selects Prefix, or Start and End, and the state at either Version or TimeMicroseconds.</summary>
    public sealed class ScanAsOfOptions
    {
        public Bytes Prefix { get; set; }
        public Bytes Start { get; set; }
        /// <summary>Exclusive. Empty means no upper bound.</summary>
        public Bytes End { get; set; }
        public long? Version { get; set; }
        public long TimeMicroseconds { get; set; }
    }

    internal static class History
    {
        public static async Task<Reply> FetchPageAsync(NodeSet nodes, Command command, CancellationToken cancellation)
        {
            // A healthy node can take the whole timeout for command, so another one leaves a silent node in time.
            Response response = nodes.EndpointCount == 1
                ? default
                : await nodes.CallAsync(new Command().Add("SEQKV.NEWID"), cancellation).ConfigureAwait(false);
            if (response.Error == null)
            {
                response = await nodes.CallAsync(command, cancellation, minTimeoutSeconds: NodeSet.CallTimeoutSeconds)
                    .ConfigureAwait(false);
            }
            cancellation.ThrowIfCancellationRequested();
            return response.GetReplyOrThrow();
        }

        public static async IAsyncEnumerable<Item> ScanRowsAsync(
            NodeSet nodes, ScanAsOfOptions options, [EnumeratorCancellation] CancellationToken cancellation)
        {
            Command scan = new Command().Add("SEQKV.SCANASOF").Add("TIME").Add(options.TimeMicroseconds)
                .Add("PREFIX").Add(options.Prefix).Add("RANGE").Add(options.Start).Add(options.End);
            if (options.Version is long version) scan.Add("VERSION").Add(version);
            for (Bytes continueKey = default; ;)
            {
                Command command = new Command().Add(scan).Add("CONTINUE").Add(continueKey);
                Reply page = await FetchPageAsync(nodes, command, cancellation).ConfigureAwait(false);
                foreach (Reply row in page[1].Elements)
                {
                    yield return new Item(row[0].Bytes, row[1], row[2], row[3].Number);
                }
                if (page[2].IsNull) yield break;
                continueKey = page[2].Bytes;
            }
        }
    }
}
