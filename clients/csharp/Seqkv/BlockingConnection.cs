#nullable enable
using System;
using System.Buffers;
using System.IO;
using System.Net;
using System.Net.Sockets;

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
                stream = new NetworkStream(socket);
                if (options.TlsAuthorities != null)
                {
                    stream = Tls.StartAsync(stream, address.DnsSafeHost, options.TlsAuthorities, isBlocking: true)
                        .GetAwaiter().GetResult();
                }
                reader = new ReplyReader(stream, _ => { });
                if (!string.IsNullOrEmpty(options.Token))
                {
                    Call(new Command().Add("AUTH").Add("default").Add(options.Token));
                }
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
            stream.Write(output.WrittenSpan);
            Reply reply = reader.Read();
            return reply.Marker == '-' ? throw reply.DecodeError() : reply;
        }
    }
}
