#nullable enable
using System;
using System.Collections.Generic;

namespace Seqkv
{
    /// <summary>Keeps each mutation apart, so that a read sends only those that can affect it.</summary>
    internal sealed class MutationList
    {
        private static readonly Comparer<Bytes> KeyOrder = Comparer<Bytes>.Create(Compare);

        // End is set for a range delete. Key and End are copies, because the caller can reuse its arrays.
        private readonly List<(Bytes Key, Bytes? End, Command Statement)> mutations = new();

        public bool IsEmpty => mutations.Count == 0;

        /// <summary>Returns the statement, to which the caller adds its other arguments.</summary>
        public Command AddWrite(string name, Bytes key)
        {
            Command statement = new Command().Add(name).Add(key);
            mutations.Add((key.Memory.ToArray(), null, statement));
            return statement;
        }

        public void AddRangeDelete(Bytes start, Bytes end)
        {
            Command statement = new Command().Add("DELETE-RANGE").Add(start).Add(end);
            mutations.Add((start.Memory.ToArray(), new Bytes(end.Memory.ToArray()), statement));
        }

        /// <summary>Returns the ascending indexes of the mutations that can affect keys.</summary>
        public List<int> SelectKeys(Bytes[] keys)
        {
            if (IsEmpty) return new List<int>();
            var sortedKeys = (Bytes[])keys.Clone();
            Array.Sort(sortedKeys, KeyOrder);
            return Select((key, end) =>
            {
                int index = Array.BinarySearch(sortedKeys, key, KeyOrder);
                return index >= 0 ||
                    (end != null && ~index < keys.Length && Compare(sortedKeys[~index], end.Value) < 0);
            });
        }

        /// <summary>Returns the ascending indexes of the mutations that can affect a scan.</summary>
        public List<int> SelectScan(ScanOptions options)
        {
            Bytes prefix = options.Prefix, start = prefix.Memory.IsEmpty ? options.Start : prefix;
            return Select((key, end) =>
                (end != null ? Compare(end.Value, start) > 0 : Compare(key, start) >= 0) &&
                (Compare(key, prefix) < 0 || key.Memory.Span.StartsWith(prefix.Memory.Span)) &&
                (options.End.Memory.IsEmpty || Compare(key, options.End) < 0));
        }

        public void Encode(List<int> indexes, Command command)
        {
            foreach (int index in indexes) command.Add(mutations[index].Statement);
        }

        public void EncodeAll(Command command)
        {
            foreach (var mutation in mutations) command.Add(mutation.Statement);
        }

        private static int Compare(Bytes left, Bytes right) => left.Memory.Span.SequenceCompareTo(right.Memory.Span);

        private List<int> Select(Func<Bytes, Bytes?, bool> isSelected)
        {
            var indexes = new List<int>();
            for (int index = 0; index < mutations.Count; index++)
            {
                if (isSelected(mutations[index].Key, mutations[index].End)) indexes.Add(index);
            }
            return indexes;
        }
    }
}
