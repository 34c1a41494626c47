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

var (seconds, elapsed) = (int.Parse(args[1]), Stopwatch.StartNew());
List<double>[] results = await Task.WhenAll(Enumerable.Range(0, int.Parse(args[2])).Select(_ => TimeTradesAsync()));
double cpuMicroseconds = Process.GetCurrentProcess().TotalProcessorTime.TotalMicroseconds;
double[] sorted = results.SelectMany(latencies => latencies).Order().ToArray();
Console.WriteLine($"{sorted.Length / seconds} tx/s, p50 {sorted[sorted.Length / 2]:F1} ms, " +
    $"p99 {sorted[sorted.Length * 99L / 100]:F1} ms, {cpuMicroseconds / sorted.Length:F0} us of CPU each");

// Trades until the time is up, and returns the latencies in milliseconds.
async Task<List<double>> TimeTradesAsync()
{
    var latencies = new List<double>();
    for (TimeSpan start = elapsed.Elapsed; start.TotalSeconds < seconds; start = elapsed.Elapsed)
    {
        await TradeAsync(new());
        latencies.Add((elapsed.Elapsed - start).TotalMilliseconds);
    }
    return latencies;
}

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
