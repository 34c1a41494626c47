// The cases of cases_test.go, which describes the faults of their node.
using System.Net;
using System.Net.Sockets;
using System.Reflection;
using System.Runtime.InteropServices;
using Seqkv;
using static Misuse;

static class Cases
{
    private static readonly string endpoint = Environment.GetEnvironmentVariable("SEQKV_RESP_ENDPOINT")!;
    private static readonly Client client = new(endpoint, endpoint);

    public static Task RunCaseAsync(string name) => name switch
    {
        "commit-after-watch" => TestCommitAfterWatchAsync(client),
        "other-client-after-watch" => TestOtherClientAfterWatchAsync(),
        "watch-without-node" => TestWatchWithoutNodeAsync(),
        "watch-without-free-pool-thread" => TestWatchWithoutFreePoolThreadAsync(),
        "no-free-descriptor" => TestNoFreeDescriptorAsync(),
        "unlimited-retries" => IncrementAsync(client, "conflict", new() { RetryTimeout = Timeout.InfiniteTimeSpan }),
        "silent-first-address" => TestSilentFirstAddressAsync(),
        "cancel-after-expired-read" => TestCancelAfterExpiredReadAsync(),
        _ => throw new ArgumentException($"unknown case {name}"),
    };

    private static Task<Outcome> IncrementAsync(Client target, string key, TransactionOptions? options = null) =>
        target.RunTransactionAsync(transaction =>
        {
            transaction.Add(key, 1);
            return Task.CompletedTask;
        }, options);

    // In the node of expiry_test.go, the key "session" has expired.
    private static async Task TestCancelAfterExpiredReadAsync()
    {
        using var source = new CancellationTokenSource();
        await RequireThrowsAsync<SeqkvException>(() => client.RunTransactionAsync(async transaction =>
        {
            await transaction.GetAsync("player");
            await transaction.GetAsync("session");
            await source.CancelAsync();
            throw new InvalidOperationException("the session exists");
        }, cancellation: source.Token));
    }

    private static async Task TestCommitAfterWatchAsync(Client watching)
    {
        IAsyncEnumerable<WatchEvent> events = watching.WatchAsync(new());
        long version = (await IncrementAsync(client, "mail")).Version;
        await foreach (WatchEvent next in events)
        {
            if (next.Version < version) continue;
            Require(next.Changes.Count == 1, "the commit that followed WatchAsync");
            return;
        }
    }

    // The silent first endpoint delays every request of the watching client by at least 500 ms.
    private static async Task TestOtherClientAfterWatchAsync()
    {
        using var silent = new TcpListener(IPAddress.Loopback, 0);
        silent.Start();
        using var watching = new Client($"{silent.LocalEndpoint}", endpoint);
        await TestCommitAfterWatchAsync(watching);
    }

    // A watch that started after the outage could miss the commits of clients that reach a node.
    private static async Task TestWatchWithoutNodeAsync()
    {
        using var refusing = new Socket(AddressFamily.InterNetwork, SocketType.Stream, ProtocolType.Tcp);
        refusing.Bind(new IPEndPoint(IPAddress.Loopback, 0));
        using var watching = new Client($"{refusing.LocalEndPoint}");
        await RequireThrowsAsync<SeqkvException>(() => WaitForFirstMarkAsync(watching));
    }

    private static Task TestWatchWithoutFreePoolThreadAsync()
    {
        StartPoolThreads();
        IncrementAsync(client, "mail").Wait();
        return Task.WhenAll(Enumerable.Range(0, 4 * Environment.ProcessorCount)
            .Select(_ => Task.Run(() => WaitForFirstMarkAsync(client))));
    }

    private static async Task WaitForFirstMarkAsync(Client watching)
    {
        await using IAsyncEnumerator<WatchEvent> events = watching.WatchAsync(new()).GetAsyncEnumerator();
        Require(await events.MoveNextAsync() && events.Current.Changes.Count == 0, "a first mark");
    }

    [DllImport("libc")]
    private static extern int getrlimit(int resource, [Out] ulong[] limits);

    [DllImport("libc")]
    private static extern int setrlimit(int resource, ulong[] limits);

    // The resend of the commit needs a socket for the second endpoint.
    private static async Task TestNoFreeDescriptorAsync()
    {
        // The runtime needs descriptors to load the assemblies of a failover and to start threads.
        using var refusing = new Socket(AddressFamily.InterNetwork, SocketType.Stream, ProtocolType.Tcp);
        refusing.Bind(new IPEndPoint(IPAddress.Loopback, 0));
        using var other = new Client($"{refusing.LocalEndPoint}", endpoint);
        StartPoolThreads();
        await IncrementAsync(other, "other");
        await IncrementAsync(client, "other");

        int descriptorResource = OperatingSystem.IsLinux() ? 7 : 8;
        var limits = new ulong[2];
        Require(getrlimit(descriptorResource, limits) == 0, "the descriptor limit");
        Require(setrlimit(descriptorResource, [0, limits[1]]) == 0, "a descriptor limit of 0");
        try
        {
            Require((await IncrementAsync(client, "unanswered")).AddResults[0] == 1, "one increment");
        }
        finally
        {
            Require(setrlimit(descriptorResource, limits) == 0, "the former descriptor limit");
        }
    }

    /// <summary>Gives the thread pool a fixed size, and waits until it has all its threads.</summary>
    private static void StartPoolThreads()
    {
        int threadCount = Environment.ProcessorCount;
        Require(ThreadPool.SetMaxThreads(threadCount, threadCount), $"a pool of {threadCount} threads");
        using var barrier = new Barrier(threadCount);
        Task.WaitAll([.. Enumerable.Range(0, threadCount).Select(_ => Task.Run(() => barrier.SignalAndWait()))]);
    }

    // A test cannot give a name two addresses, so this calls the library's internal method that follows the lookup.
    private static async Task TestSilentFirstAddressAsync()
    {
        var node = IPEndPoint.Parse(endpoint);
        var silent = new IPEndPoint(IPAddress.Parse("127.0.0.2"), node.Port);
        using var listener = new TcpListener(silent);
        // Linux drops the connection requests that exceed the backlog.
        listener.Start(backlog: 0);
        using var queued = new TcpClient();
        await queued.ConnectAsync(silent);
        MethodInfo connect = typeof(Client).Assembly.GetType("Seqkv.Dialer")!.GetMethod("ConnectAsync")!;
        object[] arguments = [new[] { silent.Address, node.Address }, node.Port, Task.Delay(TimeSpan.FromSeconds(30))];
        using Socket socket = await (Task<Socket>)connect.Invoke(null, arguments)!;
        Require(node.Equals(socket.RemoteEndPoint), "a connection to the second address");
    }
}
