#nullable enable
using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>Defines a named consumer.</summary>
    public sealed class ConsumerOptions
    {
        /// <summary>Empty selects all keys.</summary>
        public Bytes Prefix { get; set; }
        /// <summary>The first position. Without it, that is the current version.</summary>
        public long? AfterVersion { get; set; }
        /// <summary>Sets Change.Previous.</summary>
        public bool PreviousValues { get; set; }

        internal Command BuildCommand(string name)
        {
            Command command = new Command().Add("SEQKV.CREATECONSUMER").Add(name).Add("PREFIX").Add(Prefix);
            if (AfterVersion != null) command.Add("AFTER").Add(AfterVersion.Value);
            return PreviousValues ? command.Add("WITHPREVIOUS") : command;
        }
    }

    /// <summary>Describes one of the callers that share a consumer.</summary>
    public sealed class MemberOptions
    {
        /// <summary>No other caller may use it at the same time. The default is a random name.</summary>
        public string? Member { get; set; }
        /// <summary>The most changes for one transaction, or 0 for 1,000.</summary>
        public int MaxChanges { get; set; }
        /// <summary>The time for one transaction after which the other members take over.</summary>
        public TimeSpan Lease { get; set; } = TimeSpan.FromSeconds(10);
    }

    /// <summary>The node divides the keys and tracks the position.</summary>
    internal static class Consumer
    {
        // A creation needs another ID only after an abort or a concurrent deletion.
        private const int MaxCreationIds = 4;

        /// <summary>The ID keeps a delayed attempt from creating the consumer again after its deletion.</summary>
        public static async Task SendCreationAsync(NodeSet nodes, Command command, CancellationToken cancellation)
        {
            for (int idCount = 1; ; idCount++)
            {
                string id = (await nodes.CallAsync(new Command().Add("SEQKV.NEWID"), cancellation)
                    .ConfigureAwait(false)).GetReplyOrThrow().Text;
                Response response = await nodes.CallAsync(new Command().Add(command).Add("ID").Add(id), cancellation,
                    minTimeoutSeconds: NodeSet.SlowAttemptTimeoutSeconds).ConfigureAwait(false);
                if (response.Error?.Reason == "ID_REUSED" && idCount < MaxCreationIds) continue;
                response.GetReplyOrThrow();
                return;
            }
        }

        public static async Task RunMemberAsync(
            Client client, NodeSet nodes, string name, Func<Transaction, IReadOnlyList<WatchEvent>, Task> function,
            MemberOptions options, CancellationToken cancellation)
        {
            Command command = new Command().Add("SEQKV.CONSUME").Add(name)
                .Add(options.Member ?? Guid.NewGuid().ToString("N"))
                .Add("LIMIT").Add(options.MaxChanges).Add("LEASE").Add((long)options.Lease.TotalMilliseconds);
            try
            {
                while (true)
                {
                    cancellation.ThrowIfCancellationRequested();
                    try
                    {
                        await ConsumeOnceAsync(client, nodes, command, function, cancellation);
                    }
                    // The stored position resolves an unknown outcome.
                    catch (SeqkvException error) when (!nodes.IsDisposed &&
                        (NodeSet.IsRetryable(error.Reason, true) || error.Reason is "CONFLICT" or "ABORTED"))
                    {
                        await Task.Delay(Watch.RetryDelay, cancellation);
                    }
                }
            }
            finally
            {
                // If this fails, the other members take over after the lease.
                await nodes.CallAsync(new Command().Add(command).Add("LEAVE"), CancellationToken.None);
            }
        }

        private static async Task ConsumeOnceAsync(
            Client client, NodeSet nodes, Command command, Func<Transaction, IReadOnlyList<WatchEvent>, Task> function,
            CancellationToken cancellation)
        {
            Reply reply = (await nodes.CallAsync(
                command, cancellation, minTimeoutSeconds: NodeSet.SlowAttemptTimeoutSeconds)).GetReplyOrThrow();
            WatchEvent[] events = Array.ConvertAll(reply[0].Elements, element => new WatchEvent(element));
            if (events.Length == 0) return;
            try
            {
                await client.RunTransactionAsync(async transaction =>
                {
                    await function(transaction, events);
                    transaction.RequireVersion(reply[1].Bytes, reply[2].Number);
                    transaction.Put(reply[1].Bytes, reply[3].Bytes);
                }, null, cancellation);
            }
            catch (OutcomeException error) when (error.Outcome.Failures.Any(failure => failure.Key == reply[1].Bytes))
            {
                // The changes have been committed, or have passed to another member.
            }
        }
    }
}
