#nullable enable
using System;
using System.Buffers;
using System.IO;
using System.Net;
using System.Net.Sockets;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>A connection that runs one command at a time on its caller's thread.</summary>
    internal sealed class BlockingConnection : IDisposable
    {
        private readonly Socket socket;
        private readonly Stream stream;
        private readonly ReplyReader reader;

        /// <summary>Connects to one IP address of the host. Successive values of round select each in turn.</summary>
        public BlockingConnection(Uri address, int round, ClientOptions options)
        {
            Address = address;
            IPAddress[] candidates = Dialer.Resolve(address.DnsSafeHost);
            IPAddress selected = candidates[round % candidates.Length];
            if (selected.IsIPv4MappedToIPv6) selected = selected.MapToIPv4();
            socket = new Socket(selected.AddressFamily, SocketType.Stream, ProtocolType.Tcp);
            try
            {
                socket.NoDelay = true;
                socket.SendTimeout = socket.ReceiveTimeout = (int)(1000 * NodeSet.CallTimeoutSeconds);
                socket.Connect(selected, address.Port);
                stream = new BlockingStream(socket);
                if (options.TlsAuthorities != null)
                {
                    stream = Tls.StartAsync(stream, address.DnsSafeHost, options.TlsAuthorities)
                        .GetAwaiter().GetResult();
                }
                reader = new ReplyReader(stream, _ => { });
                if (options.CreateAuthCommand() is Command auth) Call(auth);
            }
            catch
            {
                Dispose();
                throw;
            }
        }

        public Uri Address { get; }

        public void Dispose()
        {
            socket.Dispose();
            stream?.Dispose();
        }

        /// <summary>Throws a SeqkvException for an error reply.</summary>
        public Reply Call(Command command)
        {
            var output = new ArrayBufferWriter<byte>();
            command.Encode(new Command(), output);
            stream.WriteAsync(output.WrittenMemory).AsTask().GetAwaiter().GetResult();
            Reply reply = reader.ReadAsync().AsTask().GetAwaiter().GetResult();
            return reply.Marker == '-' ? throw reply.DecodeError() : reply;
        }

        /// <summary>
        /// Completes each asynchronous operation on the calling thread. The synchronous methods of SslStream are no
        /// alternative, because Mono runs their reads on the thread pool.
        /// </summary>
        private sealed class BlockingStream : NetworkStream
        {
            public BlockingStream(Socket socket) : base(socket) { }

            public override Task<int> ReadAsync(
                byte[] buffer, int offset, int count, CancellationToken cancellationToken) =>
                Task.FromResult(Read(buffer, offset, count));

            public override ValueTask<int> ReadAsync(
                Memory<byte> buffer, CancellationToken cancellationToken = default) =>
                new(Read(buffer.Span));

            public override Task WriteAsync(byte[] buffer, int offset, int count, CancellationToken cancellationToken)
            {
                Write(buffer, offset, count);
                return Task.CompletedTask;
            }

            public override ValueTask WriteAsync(
                ReadOnlyMemory<byte> buffer, CancellationToken cancellationToken = default)
            {
                Write(buffer.Span);
                return default;
            }
        }
    }
}
