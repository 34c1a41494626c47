#nullable enable
using System;

namespace Seqkv
{
    /// <summary>
    /// Tells which commands need 5 s for one attempt. A node is silent during an upload, whose progress the buffers of
    /// kernels and proxies hide. Threads can share it.
    /// </summary>
    internal sealed class UploadHistory
    {
        private const int MinLargeCommandBytes = 32 << 10;
        // The longest attempt of a call whose timeout doubles.
        private static readonly TimeSpan SlowUploadTime = TimeSpan.FromSeconds(2);

        // The size of the last slow command, or 0 if a similar one has been fast since.
        private volatile int slowBytes;

        public bool IsSlow(int commandBytes) => slowBytes is > 0 and var bytes && 2L * commandBytes >= bytes;

        public void RecordCall(int commandBytes, TimeSpan elapsed)
        {
            if (commandBytes >= MinLargeCommandBytes && elapsed >= SlowUploadTime) slowBytes = commandBytes;
            else if (IsSlow(commandBytes)) slowBytes = 0;
        }
    }
}
