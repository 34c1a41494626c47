#nullable enable
using System;
using System.Collections.Generic;
using System.Linq;
using System.Net;
using System.Net.Sockets;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>Opens a TCP connection to a host that can have several addresses, of IPv4 or IPv6.</summary>
    internal static class Dialer
    {
        // The time after which the next address of a host is also tried.
        private static readonly TimeSpan NextAddressDelay = TimeSpan.FromMilliseconds(250);

        public static Task<IPAddress[]> ResolveAsync(string host) => IPAddress.TryParse(host, out IPAddress address)
            ? Task.FromResult(new[] { address }) : Dns.GetHostAddressesAsync(host);

        public static IPAddress[] Resolve(string host) =>
            IPAddress.TryParse(host, out IPAddress address) ? new[] { address } : Dns.GetHostAddresses(host);

        /// <summary>Returns the first socket that connects. It throws once aborted has completed.</summary>
        public static async Task<Socket> ConnectAsync(IPAddress[] addresses, int port, Task aborted)
        {
            var untried = new Queue<IPAddress>(addresses);
            var sockets = new List<Socket>();
            var attempts = new List<Task>();

            async Task<Socket> ConnectAddressAsync(IPAddress address)
            {
                var socket = new Socket(address.AddressFamily, SocketType.Stream, ProtocolType.Tcp);
                sockets.Add(socket);
                socket.NoDelay = true;
                await socket.ConnectAsync(address, port).ConfigureAwait(false);
                return socket;
            }

            try
            {
                while (!aborted.IsCompleted)
                {
                    if (untried.TryDequeue(out IPAddress next))
                    {
                        attempts.Add(ConnectAddressAsync(next.IsIPv4MappedToIPv6 ? next.MapToIPv4() : next));
                    }
                    Task wakeup = untried.Count > 0 ? Task.Delay(NextAddressDelay, CancellationToken.None) : aborted;
                    Task finished = await Task.WhenAny(attempts.Append(wakeup)).ConfigureAwait(false);
                    if (!attempts.Remove(finished)) continue;
                    if (finished.Exception == null || attempts.Count + untried.Count == 0)
                    {
                        Socket connected = await ((Task<Socket>)finished).ConfigureAwait(false);
                        sockets.Remove(connected);
                        return connected;
                    }
                }
                throw new SocketException((int)SocketError.OperationAborted);
            }
            finally
            {
                foreach (Socket socket in sockets) socket.Dispose();
                // The errors of the abandoned attempts must not raise TaskScheduler.UnobservedTaskException.
                _ = Task.WhenAll(attempts).ContinueWith(task => task.Exception, TaskScheduler.Default);
            }
        }
    }
}
