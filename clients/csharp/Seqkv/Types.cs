#nullable enable
using System;
using System.Collections.Generic;
using System.Linq;
using System.Text;

namespace Seqkv
{
    /// <summary>A key or a value. It converts from a string, as UTF-8, and from an array, without a copy.</summary>
    public readonly struct Bytes : IEquatable<Bytes>
    {
        public Bytes(ReadOnlyMemory<byte> memory) => Memory = memory;

        public ReadOnlyMemory<byte> Memory { get; }

        public static implicit operator Bytes(string text) => new Bytes(Encoding.UTF8.GetBytes(text));
        public static implicit operator Bytes(byte[] data) => new Bytes(data);
        public static bool operator ==(Bytes left, Bytes right) => left.Equals(right);
        public static bool operator !=(Bytes left, Bytes right) => !left.Equals(right);

        public bool Equals(Bytes other) => Memory.Span.SequenceEqual(other.Memory.Span);
        public override bool Equals(object? obj) => obj is Bytes other && Equals(other);
        public override string ToString() => Encoding.UTF8.GetString(Memory.Span);

        public override int GetHashCode()
        {
            var hash = new HashCode();
            foreach (byte value in Memory.Span) hash.Add(value);
            return hash.ToHashCode();
        }
    }

    /// <summary>A key with its value.</summary>
    public readonly struct Item
    {
        internal Item(Bytes key, Reply value, Reply version, long expireTime) =>
            (Key, Value, Version, ExpireTimeMicroseconds) = (key, value.Data, version.Number, expireTime);

        /// <summary>A read's reply has the deadlines of its rows at index, unless no key has one.</summary>
        internal static long GetDeadline(Reply reply, int index, int row) =>
            index < reply.Elements.Length ? reply[index][row].Number : 0;

        internal static Item[] DecodeItems(Bytes[] keys, Reply reply) => keys.Select((key, index) =>
            new Item(key, reply[2][2 * index], reply[2][2 * index + 1], GetDeadline(reply, 3, index))).ToArray();

        public Bytes Key { get; }
        /// <summary>Null if the key is absent.</summary>
        public byte[]? Value { get; }
        /// <summary>The value as UTF-8, or null if the key is absent.</summary>
        public string? Text => Value == null ? null : Encoding.UTF8.GetString(Value);
        /// <summary>0 for an absent key and for the transaction's own writes.</summary>
        public long Version { get; }
        /// <summary>The deadline of the key in Unix microseconds of cluster time, or 0 if it has none.</summary>
        public long ExpireTimeMicroseconds { get; }
    }

    /// <summary>Selects Prefix, or the keys from Start up to but excluding End (empty: no bound).</summary>
    public sealed class ScanOptions
    {
        public Bytes Prefix { get; set; }
        public Bytes Start { get; set; }
        public Bytes End { get; set; }
        /// <summary>The most rows, or 0 for the largest page.</summary>
        public int Limit { get; set; }
        public bool Reverse { get; set; }

        internal Command BuildCommand()
        {
            var command = new Command().Add("SEQKV.SCAN").Add("PREFIX").Add(Prefix)
                .Add("RANGE").Add(Start).Add(End).Add("LIMIT").Add(Limit);
            return Reverse ? command.Add("REVERSE") : command;
        }
    }

    /// <summary>One page of a scan, which read the keys from CoveredStart up to but excluding CoveredEnd.</summary>
    public sealed class Page
    {
        internal Page(Reply reply)
        {
            Reply fields = reply[2];
            Items = Enumerable.Range(0, fields.Elements.Length / 3).Select(row => new Item(
                fields[3 * row].Bytes, fields[3 * row + 1], fields[3 * row + 2], Item.GetDeadline(reply, 6, row)))
                .ToArray();
            (ContinueKey, CoveredStart, CoveredEnd) = (reply[3].Data, reply[4].Bytes, reply[5].Bytes);
        }

        public IReadOnlyList<Item> Items { get; }
        /// <summary>The Start of the next page, or its End in a reverse scan. Null after the last page.</summary>
        public byte[]? ContinueKey { get; }
        public Bytes CoveredStart { get; }
        public Bytes CoveredEnd { get; }
    }

    /// <summary>The kind of an outcome. Only Committed has an effect.</summary>
    public enum Status { Committed, Conflict, ConditionFailed, Duplicate, Aborted }

    /// <summary>The Key, or the range from Start to End, that the commit at Version overwrote.</summary>
    public sealed class Conflict
    {
        internal Conflict(Reply reply) => (Reason, Key, Start, End, Version, WinnerTransactionId) =
            (reply[0].Text, reply[1].Bytes, reply[2].Bytes, reply[3].Bytes, reply[4].Number, reply[5].Text);

        public string Reason { get; }
        public Bytes Key { get; }
        public Bytes Start { get; }
        public Bytes End { get; }
        public long Version { get; }
        public string WinnerTransactionId { get; }

        public override string ToString() => $"{Reason} at version {Version}: {Key}{Start}";
    }

    /// <summary>A failed script, or a condition or add by its Index among the conditions or the mutations.</summary>
    public sealed class Failure
    {
        internal Failure(Reply reply, int index) => (Reason, Index, Key, Version, Number) =
            (reply[0].Text, index, reply[2].Bytes, reply[3].Number, reply[4].Number);

        public string Reason { get; }
        public int Index { get; }
        public Bytes Key { get; }
        public long Version { get; }
        public long Number { get; }

        public override string ToString() => $"{Reason}: {Key}";
    }

    /// <summary>The final result of a transaction.</summary>
    public sealed class Outcome
    {
        // In the order of Status.
        private static readonly string[] StatusNames =
            { "COMMITTED", "CONFLICT", "CONDITION_FAILED", "DUPLICATE", "ABORTED" };

        internal Outcome(long readVersion) => (Status, Version) = (Status.Committed, readVersion);

        /// <summary>A read numbers a failed add among the mutations that it has sent, at sentIndexes.</summary>
        internal Outcome(Reply reply, List<int>? sentIndexes = null)
        {
            Status = (Status)Array.IndexOf(StatusNames, reply[0].Text);
            (TransactionId, Version, CommitTimeMicroseconds) = (reply[1].Text, reply[2].Number, reply[3].Number);
            AddResults = reply[4].Elements.ToDictionary(result => (int)result[0].Number, result => result[1].Number);
            Conflict = reply[5].IsNull ? null : new Conflict(reply[5]);
            Failures = Array.ConvertAll(reply[6].Elements, failure =>
                new Failure(failure, sentIndexes?[(int)failure[1].Number] ?? (int)failure[1].Number));
            ScriptResult = reply.Elements.Length > 7 ? reply[7].Data : null;
        }

        public Status Status { get; }
        /// <summary>A name such as "COMMITTED".</summary>
        public string StatusName => StatusNames[(int)Status];
        /// <summary>Empty if the reads decided the transaction and no commit was sent.</summary>
        public string TransactionId { get; } = "";
        /// <summary>The version of the commit. For Duplicate, that of the first commit.</summary>
        public long Version { get; }
        public long CommitTimeMicroseconds { get; }
        /// <summary>The number that each add wrote, by the index of its mutation.</summary>
        public IReadOnlyDictionary<int, long> AddResults { get; } = new Dictionary<int, long>();
        public Conflict? Conflict { get; }
        public IReadOnlyList<Failure> Failures { get; } = Array.Empty<Failure>();
        /// <summary>What a script returned or passed to seqkv.reject, or its message after SCRIPT_ERROR.</summary>
        public byte[]? ScriptResult { get; }

        internal string DescribeLoss() => ScriptResult != null && Failures.Count > 0
            ? $"{Failures[0].Reason}: {Encoding.UTF8.GetString(ScriptResult, 0, Math.Min(ScriptResult.Length, 512))}"
            : Conflict?.ToString() ?? string.Join(", ", Failures);
    }

    /// <summary>A failed call. Unless it is an OutcomeUnknownException, the call had no effect.</summary>
    public class SeqkvException : Exception
    {
        internal SeqkvException(string reason, string message, Exception? cause = null)
            : base($"{reason}: {message}", cause) => Reason = reason;

        /// <summary>Stable and machine-readable, such as "OVERLOADED".</summary>
        public string Reason { get; }
    }

    /// <summary>A final outcome without effect. Reason is the name of its status.</summary>
    public sealed class OutcomeException : SeqkvException
    {
        internal OutcomeException(Outcome outcome) : base(outcome.StatusName, outcome.DescribeLoss()) =>
            Outcome = outcome;

        public Outcome Outcome { get; }
    }

    /// <summary>
    /// The transaction may have committed. Repeat it with its idempotency key, or call Client.GetOutcomeAsync.
    /// </summary>
    public sealed class OutcomeUnknownException : SeqkvException
    {
        internal OutcomeUnknownException(string transactionId, Exception cause)
            : base("OUTCOME_UNKNOWN", $"transaction {transactionId}: {cause.Message}", cause) =>
            TransactionId = transactionId;

        public string TransactionId { get; }
    }
}
