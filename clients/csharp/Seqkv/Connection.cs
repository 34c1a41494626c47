#nullable enable
using System;
using System.Buffers;
using System.Collections.Generic;
using System.Diagnostics;
using System.Globalization;
using System.IO;
using System.Net;
using System.Net.Sockets;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>The end of one command: a reply or an error.</summary>
    internal readonly struct Response
    {
        public Response(Reply reply) => (Reply, Error, MayHaveRun) = (reply, null, true);
        public Response(SeqkvException error, bool mayHaveRun) =>
            (Reply, Error, MayHaveRun) = (default, error, mayHaveRun);

        public Reply Reply { get; }
        public SeqkvException? Error { get; }
        /// <summary>Whether a node may have run the command, even if there is an error.</summary>
        public bool MayHaveRun { get; }

        public Reply GetReplyOrThrow() => Error == null ? Reply : throw Error;
    }

    /// <summary>One connection that carries many commands at once. Threads can share it.</summary>
    internal sealed class Connection : IDisposable
    {
        // A timeout closes a connection that has been silent for this long. A slow node keeps its other calls.
        private static readonly TimeSpan SilenceTimeout = TimeSpan.FromSeconds(3);
        // The tag of the read that compares the connection with the floor. Those of calls start at 1.
        private const long ProbeTag = 0;

        private readonly Uri address;
        private readonly ClientOptions options;
        private readonly VersionFloor floor;
        private readonly TaskCompletionSource<bool> closed = new(TaskCreationOptions.RunContinuationsAsynchronously);

        // calls is also the lock of the fields below it. The AsyncState of each task is its Command.
        private readonly Dictionary<long, TaskCompletionSource<Response>> calls = new();
        // An error restarts silence, but not answerAge.
        private readonly Stopwatch silence = Stopwatch.StartNew(), answerAge = Stopwatch.StartNew();
        // Partial input completes no reply.
        private readonly Stopwatch storeAnswerAge = Stopwatch.StartNew(), partialInputAge = Stopwatch.StartNew();
        private Socket? socket;
        private ArrayBufferWriter<byte> pending = new(), writing = new();
        // stream is set once commands may be sent.
        private Stream? stream;
        private SeqkvException? closeError;
        private bool isWriting;
        private long lastTag, lastWrittenTag, partialInputBytes;
        // version is the highest in the replies. probedFloor is 0 unless commands wait for the reply with ProbeTag.
        private long version, probedFloor;

        public Connection(Uri address, ClientOptions options, VersionFloor floor)
        {
            (this.address, this.options, this.floor) = (address, options, floor);
            _ = Task.Run(ReceiveRepliesAsync);
        }

        public bool IsClosed => Volatile.Read(ref closeError) != null;
        public long PartialInputBytes => Interlocked.Read(ref partialInputBytes);

        public void Dispose() => Close(NewError("UNAVAILABLE", "connection was closed"));

        /// <summary>
        /// Fails once the node has answered no command for timeout, or once getRemaining is not positive then.
        /// Leaving a node that is only slow would add resends to the load. A part of a large reply counts as an
        /// answer, and extends a poll of a watch regardless of getRemaining. If nothing else extends another command,
        /// slowTransfer is completed.
        /// </summary>
        public async Task<Response> SendAsync(
            Command command, TimeSpan timeout, Func<TimeSpan> getRemaining, CancellationToken cancellation,
            TaskCompletionSource<Response>? slowTransfer = null)
        {
            var call = new TaskCompletionSource<Response>(command, TaskCreationOptions.RunContinuationsAsynchronously);
            long tag;
            lock (calls)
            {
                if (closeError != null) return new Response(closeError, false);
                calls.Add(tag = ++lastTag, call);
                command.Encode(new Command().Add("SEQKV.ASYNC").Add(tag), pending);
                StartWriting();
            }
            using var timer =
                new Timer(self => ExpireIfSilent(tag, (Timer)self, timeout, getRemaining(), slowTransfer));
            timer.Change(timeout, Timeout.InfiniteTimeSpan);
            using var registration = cancellation.Register(() =>
            {
                lock (calls) Finish(tag, new Response(NewError("CANCELED", "call canceled"), true));
            });
            return await call.Task.ConfigureAwait(false);
        }

        private SeqkvException NewError(string reason, string message, Exception? cause = null) =>
            new SeqkvException(reason, $"endpoint {address.Authority}: {message}", cause);

        /// <summary>A node that is cut off from the stores still answers the other commands.</summary>
        private static bool NeedsStore(TaskCompletionSource<Response> call) =>
            GetCommandName(call) is not ("SEQKV.NEWID" or "SEQKV.WATCH");

        private static string? GetCommandName(TaskCompletionSource<Response> call) =>
            ((Command)call.Task.AsyncState).Name;

        private void ExpireIfSilent(
            long tag, Timer timer, TimeSpan timeout, TimeSpan remaining, TaskCompletionSource<Response>? slowTransfer)
        {
            lock (calls)
            {
                if (!calls.TryGetValue(tag, out TaskCompletionSource<Response> call)) return;
                long answerTicks = (timeout - (NeedsStore(call) ? storeAnswerAge : answerAge).Elapsed).Ticks;
                long transferTicks = (timeout - partialInputAge.Elapsed).Ticks;
                long delayTicks = Math.Min(answerTicks, remaining.Ticks);
                if (GetCommandName(call) == "SEQKV.WATCH") delayTicks = Math.Max(delayTicks, transferTicks);
                else if (delayTicks <= 0)
                {
                    delayTicks = Math.Min(transferTicks, remaining.Ticks);
                    if (delayTicks > 0 && PartialInputBytes > 0) slowTransfer?.TrySetResult(default);
                }
                // The timer is not disposed while its call is pending.
                if (delayTicks > 0) timer.Change(TimeSpan.FromTicks(delayTicks), Timeout.InfiniteTimeSpan);
                else if (silence.Elapsed >= SilenceTimeout) Close(NewError("UNAVAILABLE", "node is silent"));
                // A command that waits for the connection will still be sent.
                else Finish(tag, new Response(NewError("DEADLINE_EXCEEDED", "no answer"), true));
            }
        }

        private void RecordPartialInput(int byteCount)
        {
            Interlocked.Add(ref partialInputBytes, byteCount);
            lock (calls)
            {
                silence.Restart();
                partialInputAge.Restart();
            }
        }

        private void Finish(long tag, Response response)
        {
            if (calls.Remove(tag, out TaskCompletionSource<Response> call)) call.SetResult(response);
        }

        private void Close(Exception cause)
        {
            lock (calls)
            {
                closeError ??= cause as SeqkvException ?? NewError("UNAVAILABLE", cause.Message, cause);
                foreach (var call in calls.Values) call.SetResult(new Response(closeError, stream != null));
                calls.Clear();
            }
            closed.TrySetResult(true);
            socket?.Dispose();
        }

        private void StartWriting()
        {
            if (stream == null || isWriting) return;
            isWriting = true;
            // The commands that arrive until the task starts share its write.
            _ = Task.Run(() => WritePendingAsync(stream));
        }

        private async Task WritePendingAsync(Stream output)
        {
            try
            {
                while (true)
                {
                    writing.Clear();
                    lock (calls)
                    {
                        isWriting = pending.WrittenCount > 0 && probedFloor == 0;
                        if (!isWriting) return;
                        if (version < floor.Version)
                        {
                            probedFloor = floor.Version;
                            new Command().Add("SEQKV.READ").Add(0)
                                .Encode(new Command().Add("SEQKV.ASYNC").Add(ProbeTag), writing);
                        }
                        else (writing, pending, lastWrittenTag) = (pending, writing, lastTag);
                    }
                    await output.WriteAsync(writing.WrittenMemory).ConfigureAwait(false);
                }
            }
            catch (Exception error)
            {
                Close(error);
            }
        }

        private async Task ReceiveRepliesAsync()
        {
            try
            {
                IPAddress[] addresses = await Dialer.ResolveAsync(address.DnsSafeHost).ConfigureAwait(false);
                using Socket dialed =
                    await Dialer.ConnectAsync(addresses, address.Port, closed.Task).ConfigureAwait(false);
                lock (calls)
                {
                    if (closeError != null) return;
                    socket = dialed;
                }
                using var plaintext = new NetworkStream(dialed);
                using Stream connected = options.TlsAuthorities == null ? plaintext : await Tls
                    .StartAsync(plaintext, address.DnsSafeHost, options.TlsAuthorities).ConfigureAwait(false);
                var reader = new ReplyReader(connected, RecordPartialInput);
                if (options.CreateAuthCommand() is Command auth)
                {
                    auth.Encode(new Command(), writing);
                    await connected.WriteAsync(writing.WrittenMemory).ConfigureAwait(false);
                    ThrowIfError(await reader.ReadAsync().ConfigureAwait(false));
                }
                lock (calls)
                {
                    if (closeError != null) return;
                    stream = connected;
                    StartWriting();
                }
                while (true) HandleReply(await reader.ReadAsync().ConfigureAwait(false));
            }
            catch (Exception error)
            {
                Close(error);
            }
        }

        private static void ThrowIfError(Reply reply)
        {
            if (reply.Marker == '-') throw reply.DecodeError();
        }

        private void HandleReply(Reply tagged)
        {
            ThrowIfError(tagged);
            SeqkvException? error = tagged[1].Marker == '-' ? tagged[1].DecodeError() : null;
            long tag = long.Parse(tagged[0].Text, CultureInfo.InvariantCulture);
            lock (calls)
            {
                silence.Restart();
                if (tag == ProbeTag)
                {
                    HandleProbeReply(tagged[1], error);
                    return;
                }
                if (error == null) answerAge.Restart();
                // A reply that comes after its timeout shows that the node is only slow.
                bool isFromStore = !calls.TryGetValue(tag, out TaskCompletionSource<Response> call) || NeedsStore(call);
                if (error == null && isFromStore) storeAnswerAge.Restart();
                if (call != null) version = Math.Max(version, floor.RecordReply(GetCommandName(call), tagged[1]));
                Finish(tag, error == null
                    ? new Response(tagged[1]) : new Response(error, error.Reason is "OUTCOME_UNKNOWN" or "ID_EXPIRED"));
            }
        }

        /// <summary>Sends the commands that have waited for reply, or refuses them.</summary>
        private void HandleProbeReply(Reply reply, SeqkvException? error)
        {
            version = Math.Max(version, floor.RecordReply("SEQKV.READ", reply));
            if ((error ?? VersionFloor.CheckVersion(version, probedFloor)) is SeqkvException refusal)
            {
                pending.Clear();
                while (lastWrittenTag < lastTag) Finish(++lastWrittenTag, new Response(refusal, false));
            }
            probedFloor = 0;
            StartWriting();
        }
    }
}
