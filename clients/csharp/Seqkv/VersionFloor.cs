#nullable enable
using System.Threading;

namespace Seqkv
{
    /// <summary>
    /// The version that a connection must have shown before it gets a command. It is 0 in a first history, and keeps
    /// a client from a former primary that is not fenced yet. Threads can share it.
    /// </summary>
    internal sealed class VersionFloor
    {
        // A history that replaces another starts above this version, and a first history stays below it.
        private const long MinReplacingVersion = 1L << 52;
        // Less than the distance of two histories that start a second apart.
        private const long Step = 1 << 20;

        private long floor;

        public long Version => Interlocked.Read(ref floor);

        /// <summary>Returns the version in reply, which answers the command with commandName, or 0.</summary>
        public long RecordReply(string? commandName, Reply reply)
        {
            int index = commandName switch
            {
                "SEQKV.READ" or "SEQKV.SCAN" => 0,
                "SEQKV.COMMIT" or "SEQKV.GETOUTCOME" or "SEQKV.LOOKUPOUTCOME" => 2,
                _ => int.MaxValue,
            };
            // The reads of a transaction can be answered with its outcome.
            if (index >= reply.Elements.Length || reply[index].Marker != ':') return 0;
            long version = reply[index].Number, next = version - (version % Step);
            for (long previous = Version; next >= MinReplacingVersion && next > previous; previous = Version)
            {
                Interlocked.CompareExchange(ref floor, next, previous);
            }
            return version;
        }

        /// <summary>Returns the error for a cluster at version, or null if that has reached minVersion.</summary>
        public static SeqkvException? CheckVersion(long version, long minVersion) => version >= minVersion
            ? null
            : new SeqkvException("STANDBY", $"the cluster is at version {version}, but this client has seen version " +
                $"{minVersion} of a history that has replaced it");
    }
}
