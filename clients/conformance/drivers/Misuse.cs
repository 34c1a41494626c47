// Uses of the C# client that must not give a wrong result. misuse_test.go runs them.
using Seqkv;

static class Misuse
{
    private static readonly Client client = new(Environment.GetEnvironmentVariable("SEQKV_RESP_ENDPOINT")!);

    public static async Task RunTestsAsync()
    {
        Func<Task>[] tests =
        [
            TestAsyncVoidAsync, TestReadThatIsNotAwaitedAsync, TestNestedTaskAsync, TestLateUseAsync,
            TestCanceledReadAsync, TestCallersContextAsync, TestAbandonedSnapshotAsync, TestLeftoverWriterAsync,
        ];
        foreach (Func<Task> test in tests)
        {
            try
            {
                await test();
            }
            catch (Exception error)
            {
                Console.WriteLine($"{test.Method.Name}: {error}");
                Environment.ExitCode = 1;
            }
        }
    }

    public static void Require(bool condition, string expected)
    {
        if (!condition) throw new InvalidDataException("expected " + expected);
    }

    public static async Task RequireThrowsAsync<TException>(Func<Task> action) where TException : Exception
    {
        try
        {
            await action();
        }
        catch (TException)
        {
            return;
        }
        Require(false, typeof(TException).Name);
    }

    private static async Task<string?> GetTextAsync(string key)
    {
        string? text = null;
        await client.RunTransactionAsync(async transaction => text = (await transaction.GetAsync(key)).Text);
        return text;
    }

    private static async Task RequireNoCommitAsync<TException>(string key, Func<Transaction, Task> function)
        where TException : Exception
    {
        await RequireThrowsAsync<TException>(() => client.RunTransactionAsync(function, new() { IdempotencyKey = key }));
        Require(await GetTextAsync(key) == null, $"no idempotency key {key}");
    }

    private static async Task TestAsyncVoidAsync()
    {
        static async void BuyLater(Transaction transaction)
        {
            await new TaskCompletionSource().Task;
            transaction.Put("sword", "1");
        }
        await RequireNoCommitAsync<InvalidOperationException>("at once", transaction =>
        {
            BuyLater(transaction);
            return Task.CompletedTask;
        });
        await RequireNoCommitAsync<InvalidOperationException>("after a read", async transaction =>
        {
            await transaction.GetAsync("sword");
            BuyLater(transaction);
        });
    }

    private static async Task TestReadThatIsNotAwaitedAsync()
    {
        // The node accepts no connection, so the read is still in progress when the function returns.
        using var listener = new System.Net.Sockets.TcpListener(System.Net.IPAddress.Loopback, 0);
        listener.Start();
        using var stalled = new Client($"{listener.LocalEndpoint}");
        await RequireThrowsAsync<SeqkvException>(() => stalled.RunTransactionAsync(transaction =>
        {
            _ = transaction.GetAsync("sword");
            return Task.CompletedTask;
        }));
    }

    private static async Task TestNestedTaskAsync()
    {
        await client.RunTransactionAsync(transaction => Task.Factory.StartNew(async () =>
        {
            await GetTextAsync("sword");
            await GetTextAsync("sword");
            await Task.Delay(100);
            transaction.Put("nested", "1");
            return 1;
        }), new() { IdempotencyKey = "nested task" });
        Require(await GetTextAsync("nested") == "1", "the write of the inner task");
    }

    private static async Task TestLateUseAsync()
    {
        Transaction ended = null!;
        await client.RunTransactionAsync(transaction => Task.FromResult(ended = transaction));
        Action[] writes =
        [
            () => ended.Put("a", "1"), () => ended.Delete("a"), () => ended.DeleteRange("a", "b"),
            () => ended.Add("a", 1), () => ended.RequireVersion("a", 1), () => ended.RequireExists("a"),
            () => ended.RequireAbsent("a"), () => ended.RequireValue("a", "1"),
        ];
        foreach (Action write in writes) await RequireThrowsAsync<InvalidOperationException>(() => Task.Run(write));
        await RequireThrowsAsync<InvalidOperationException>(() => ended.GetAsync("a"));
        await RequireThrowsAsync<InvalidOperationException>(() => ended.ScanAsync(new()));
    }

    private static async Task TestLeftoverWriterAsync()
    {
        Task writer = null!;
        await client.RunTransactionAsync(transaction =>
        {
            var value = new SlowMemory();
            writer = Task.Run(() => transaction.Put("leftover", new Bytes(value.CreateView())));
            return value.IsAccessed.Task;
        });
        await writer;
        Require(await GetTextAsync("leftover") == "1", "the whole write that has not thrown");
    }

    /// <summary>Keeps the write that copies it in progress while the transaction function returns.</summary>
    private sealed class SlowMemory : System.Buffers.MemoryManager<byte>
    {
        public TaskCompletionSource IsAccessed { get; } = new(TaskCreationOptions.RunContinuationsAsynchronously);

        public Memory<byte> CreateView() => CreateMemory(1);

        public override Span<byte> GetSpan()
        {
            if (IsAccessed.TrySetResult()) Thread.Sleep(300);
            return "1"u8.ToArray();
        }

        public override System.Buffers.MemoryHandle Pin(int elementIndex = 0) => throw new NotSupportedException();
        public override void Unpin() { }
        protected override void Dispose(bool disposing) { }
    }

    private static async Task TestCanceledReadAsync()
    {
        await client.RunTransactionAsync(transaction =>
        {
            transaction.Put("first", "first");
            transaction.Put("second", "second");
            return Task.CompletedTask;
        });
        for (int index = 0; index < 20; index++)
        {
            using var source = new CancellationTokenSource();
            await RequireThrowsAsync<SeqkvException>(() => client.RunTransactionAsync(async transaction =>
            {
                Task read = transaction.GetAsync("first");
                source.Cancel();
                await read;
                transaction.Delete("second");
            }, cancellation: source.Token));
            Require(await GetTextAsync("second") == "second", "the value of the second key");
        }
    }

    /// <summary>Marks the threads on which it runs a callback.</summary>
    private sealed class MarkingContext : SynchronizationContext
    {
        [ThreadStatic] public static bool IsMarked;

        public override void Post(SendOrPostCallback callback, object? state) => new Thread(() =>
        {
            IsMarked = true;
            SetSynchronizationContext(this);
            callback(state);
        }).Start();
    }

    private static async Task TestCallersContextAsync()
    {
        static Task RunAsync(Func<bool> isInContext) => client.RunTransactionAsync(async transaction =>
        {
            for (int index = 0; index < 2; index++)
            {
                await transaction.GetAsync("sword");
                await Task.Yield();
                Require(isInContext(), "the caller's context after an await");
            }
        });
        await Task.Run(() =>
        {
            SynchronizationContext.SetSynchronizationContext(new MarkingContext());
            return RunAsync(() => MarkingContext.IsMarked);
        });
        TaskScheduler scheduler = new ConcurrentExclusiveSchedulerPair().ExclusiveScheduler;
        await new TaskFactory(scheduler).StartNew(() => RunAsync(() => TaskScheduler.Current == scheduler)).Unwrap();
    }

    private static async Task TestAbandonedSnapshotAsync()
    {
        // The node checks the release, and the weak reference outlasts the finalizer.
        var reference = await Task.Run(async () => new WeakReference(await client.OpenSnapshotAsync(), true));
        while (reference.IsAlive)
        {
            await GetTextAsync("sword");
            GC.Collect();
            GC.WaitForPendingFinalizers();
        }
        // This command follows the release on the connection.
        await GetTextAsync("sword");
    }
}
