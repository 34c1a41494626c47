// Commits one trade, or trades for SECONDS with CONCURRENCY in progress: Trade ENDPOINTS [SECONDS CONCURRENCY].
using System.Diagnostics;
using Seqkv;

const int PlayerCount = 1_000_000, ItemCount = 6;

using var client = new Client(args[0].Split(','));
if (args.Length < 3)
{
    for (int repetition = 0; repetition < 2; repetition++)
    {
        Console.WriteLine((await TradeAsync(new() { IdempotencyKey = "example/trade/csharp" })).StatusName);
    }
    return;
}

var (seconds, elapsed, tradeCount) = (int.Parse(args[1]), Stopwatch.StartNew(), 0);
await Task.WhenAll(Enumerable.Range(0, int.Parse(args[2])).Select(async _ =>
{
    for (; elapsed.Elapsed.TotalSeconds < seconds; Interlocked.Increment(ref tradeCount)) await TradeAsync(new());
}));
double cpuMicroseconds = Process.GetCurrentProcess().TotalProcessorTime.TotalMicroseconds;
Console.WriteLine($"{tradeCount / seconds} tx/s, {cpuMicroseconds / tradeCount:F0} us of CPU per transaction");

// Reads six item counts of each of two players, and moves one of each of three items.
Task<Outcome> TradeAsync(TransactionOptions options)
{
    int giver = Random.Shared.Next(PlayerCount), receiver = (giver + Random.Shared.Next(1, PlayerCount)) % PlayerCount;
    Bytes[] keys = Enumerable.Range(0, ItemCount)
        .SelectMany(item => new Bytes[] { $"example/{giver}/{item}", $"example/{receiver}/{item}" }).ToArray();
    return client.RunTransactionAsync(async transaction =>
    {
        Item[] items = await transaction.GetManyAsync(keys);
        for (int index = 0; index < ItemCount; index++)
        {
            int count = int.Parse(items[index].Text ?? "100");
            transaction.Put(items[index].Key, (count + (index % 2 == 1 ? 1 : -1)).ToString());
        }
    }, options);
}
