// A driver for Mono, which lacks System.Text.Json. It answers each plan with an add, a long snapshot and a watch.
// With SEQKV_BLOCK_POOL set, the watch starts while no thread of the pool is free.
using System;
using System.Collections.Generic;
using System.Security.Cryptography.X509Certificates;
using System.Text.RegularExpressions;
using System.Threading;
using Seqkv;

using var client = new Client(new ClientOptions
{
    Endpoints = args[0].Split(','),
    TlsAuthorities = new(new X509Certificate2(args[2])),
});
while (Console.ReadLine() is string line)
{
    string fields = "";
    try
    {
        IAsyncEnumerable<WatchEvent> events =
            Environment.GetEnvironmentVariable("SEQKV_BLOCK_POOL") == null ? null : StartWatchWithoutFreePoolThread();
        await client.RunTransactionAsync(async transaction =>
        {
            await transaction.GetAsync("n");
            transaction.Add("n", 1);
        });
        await using Snapshot snapshot = await client.OpenSnapshotAsync();
        await foreach (Item item in snapshot.ScanAllAsync(new())) _ = long.Parse(item.Text);
        await foreach (WatchEvent mark in events ?? client.WatchAsync(new())) break;
    }
    catch (SeqkvException error)
    {
        fields = $",\"Reason\":\"{error.Reason}\",\"Message\":\"{Regex.Replace(error.Message, @"[""\\\n]", " ")}\"";
    }
    Console.WriteLine($"{{{Regex.Match(line, @"""Tag"":\d+")}{fields}}}");
}

IAsyncEnumerable<WatchEvent> StartWatchWithoutFreePoolThread()
{
    int threadCount = Environment.ProcessorCount;
    // The lowest limit that Mono accepts depends on the machine.
    while (!ThreadPool.SetMaxThreads(threadCount, threadCount)) threadCount++;
    ThreadPool.SetMinThreads(threadCount, threadCount);
    var started = new CountdownEvent(threadCount);
    var released = new ManualResetEventSlim();
    for (int index = 0; index < threadCount; index++)
    {
        ThreadPool.QueueUserWorkItem(_ =>
        {
            started.Signal();
            released.Wait();
        });
    }
    started.Wait();
    IAsyncEnumerable<WatchEvent> events = client.WatchAsync(new());
    released.Set();
    return events;
}
