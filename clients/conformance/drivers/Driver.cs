// Runs the plans of the conformance suite with the C# library. plan_test.go describes the protocol.
using System.Security.Cryptography.X509Certificates;
using System.Text;
using System.Text.Json;
using Seqkv;

if (args is ["misuse"])
{
    await Misuse.RunTestsAsync();
    return;
}
if (args is ["case", string caseName])
{
    await Cases.RunCaseAsync(caseName);
    return;
}
using var client = new Client(new ClientOptions
{
    Endpoints = args[0].Split(','),
    Token = args[1],
    TlsAuthorities = args[2] == "" ? null : new(new X509Certificate2(args[2])),
});
using var input = new StreamReader(Console.OpenStandardInput(), Encoding.UTF8);
while (input.ReadLine() is string line)
{
    Plan plan = JsonSerializer.Deserialize<Plan>(line)!;
    _ = Task.Run(() => plan.Watch != null ? RunWatchAsync(plan.Tag, plan.Watch)
        : plan.Consumer != "" ? RunConsumerAsync(plan.Tag, plan.Consumer)
        : plan.ReadsHistory ? RunHistoryAsync(plan.Tag)
        : plan.ReadsSnapshot ? RunSnapshotAsync(plan.Tag, plan.Steps[0], plan.Steps[1]) : RunPlanAsync(plan));
}

async Task RunConsumerAsync(int tag, string name)
{
    var result = new Dictionary<string, object?> { ["Tag"] = tag };
    try
    {
        await client.CreateConsumerAsync(name, new ConsumerOptions { Prefix = "p/", PreviousValues = true });
        await client.RunConsumerAsync(name, (transaction, events) =>
        {
            foreach (WatchEvent next in events)
            {
                if (next.Changes[0].Key == "p/stop") throw new InvalidOperationException("the plan fails");
                transaction.Add("out/count", 1);
                transaction.Put($"out/{next.Version}", next.Changes[0].Previous!.Value.Text ?? "absent");
            }
            return Task.CompletedTask;
        }, new MemberOptions { MaxChanges = 2 });
    }
    catch (Exception error) when (error is SeqkvException or InvalidOperationException)
    {
        (result["Reason"], result["Message"]) = ((error as SeqkvException)?.Reason ?? "FUNCTION_FAILED", error.Message);
    }
    Console.WriteLine(JsonSerializer.Serialize(result));
}

async Task RunHistoryAsync(int tag)
{
    var lines = new List<string>();
    var result = new Dictionary<string, object?> { ["Tag"] = tag, ["Lines"] = lines };
    try
    {
        long version = (await client.RunTransactionAsync(transaction =>
        {
            transaction.Put("p/a", "new");
            transaction.Put("q/a", "other");
            transaction.DeleteRange("p/b", "q/");
            return Task.CompletedTask;
        }, new TransactionOptions { Label = "tráde" })).Version;
        await foreach (WatchEvent next in client.WatchAsync(
            new WatchOptions { Prefix = "p/", AfterVersion = version - 1, Labels = true }))
        {
            if (next.Changes.Count == 0) continue;
            lines.Add(next.Label);
            break;
        }
        foreach (long pastVersion in new[] { version, version - 1 })
        {
            var scan = new ScanAsOfOptions { Prefix = "p/", Version = pastVersion };
            await foreach (Item item in client.ScanAsOfAsync(scan)) lines.Add($"{item.Key}={item.Text}@{item.Version}");
        }
        var options = new HistoryOptions { Prefix = "p/", Limit = 1 };
        for (int index = 0; index < 2; index++)
        {
            HistoryPage page = await client.ReadHistoryAsync(options);
            HistoryEntry entry = page.Entries[0];
            options.ContinueVersion = page.ContinueVersion;
            lines.Add($"{entry.Event.Version} {entry.Event.Label} through {page.EndVersion}");
            lines.AddRange(entry.Event.Changes.Select(change => $"{change.Key} was {change.Previous?.Text}"));
            lines.AddRange(entry.OtherKeys.Select(key => key.ToString()));
            lines.AddRange(entry.OtherRanges.Select(range => $"{range.Start} to {range.End}"));
        }
    }
    catch (SeqkvException error)
    {
        (result["Reason"], result["Message"]) = (error.Reason, error.Message);
    }
    Console.WriteLine(JsonSerializer.Serialize(result));
}

async Task RunSnapshotAsync(int tag, Step get, Step scan)
{
    var result = new Dictionary<string, object?> { ["Tag"] = tag };
    try
    {
        await using Snapshot snapshot = await client.OpenSnapshotAsync();
        Item[] items = await snapshot.GetManyAsync(ConvertTexts(get.Keys));
        var rows = new List<Item>();
        await foreach (Item row in snapshot.ScanAllAsync(DecodeScan(scan))) rows.Add(row);
        var reads = new[] { items, [.. rows] }.Select(read => new { snapshot.Version, Items = EncodeItems(read) });
        result["Attempts"] = new[] { new { Reads = reads } };
    }
    catch (SeqkvException error)
    {
        (result["Reason"], result["Message"]) = (error.Reason, error.Message);
    }
    Console.WriteLine(JsonSerializer.Serialize(result));
}

async Task RunWatchAsync(int tag, WatchPlan watch)
{
    var events = new List<object>();
    var result = new Dictionary<string, object?> { ["Tag"] = tag, ["Events"] = events };
    try
    {
        var options = new WatchOptions { Prefix = watch.Prefix, AfterVersion = watch.AfterVersion };
        await foreach (WatchEvent next in client.WatchAsync(options))
        {
            if (next.Changes.Count == 0) continue;
            events.Add(new
            {
                next.Version,
                ID = next.TransactionId,
                CommitTime = next.CommitTimeMicroseconds,
                Changes = next.Changes.Select(change => new
                {
                    Kind = JsonNamingPolicy.SnakeCaseLower.ConvertName($"{change.Kind}"),
                    Key = $"{change.Key}",
                    Value = $"{change.Value}",
                    End = $"{change.End}",
                    ExpireTime = change.ExpireTimeMicroseconds,
                }),
            });
            if (events.Count == watch.Count) break;
        }
    }
    catch (SeqkvException error)
    {
        (result["Reason"], result["Message"]) = (error.Reason, error.Message);
    }
    Console.WriteLine(JsonSerializer.Serialize(result));
}

async Task RunPlanAsync(Plan plan)
{
    var attempts = new List<Dictionary<string, object?>>();
    var result = new Dictionary<string, object?> { ["Tag"] = plan.Tag, ["Attempts"] = attempts };
    var options = new TransactionOptions { MaxAttempts = plan.MaxAttempts };
    options.IdempotencyTtl = DecodeTtl(plan.IdempotencyTTL);
    if (plan.IdempotencyKey != null) options.IdempotencyKey = plan.IdempotencyKey;
    using var source = new CancellationTokenSource(plan.CancelAfter == 0 ? Timeout.Infinite : plan.CancelAfter);
    try
    {
        RecordOutcome(await client.RunTransactionAsync(async transaction =>
        {
            var reads = new List<object>();
            attempts.Add(new() { ["Reads"] = reads });
            foreach (Step step in plan.Steps) await RunStepAsync(transaction, step, reads);
            (attempts[^1]["ID"], attempts[^1]["IsComplete"]) = (transaction.Id, true);
        }, options, source.Token));
    }
    catch (Exception error)
    {
        result["Reason"] = (error as SeqkvException)?.Reason ?? "FUNCTION_FAILED";
        result["Message"] = error.Message;
        result["UnknownID"] = (error as OutcomeUnknownException)?.TransactionId;
        if (error is OutcomeException loss) RecordOutcome(loss.Outcome);
    }
    Console.WriteLine(JsonSerializer.Serialize(result));

    void RecordOutcome(Outcome outcome)
    {
        result["Outcome"] = EncodeOutcome(outcome);
        if (outcome.ScriptResult != null) result["ScriptResult"] = Encoding.UTF8.GetString(outcome.ScriptResult);
    }
}

static async Task RunStepAsync(Transaction transaction, Step step, List<object> reads)
{
    switch (step.Kind)
    {
        case "get":
            Item[] items = await transaction.GetManyAsync(ConvertTexts(step.Keys));
            reads.Add(new { Version = transaction.ReadVersion, Items = EncodeItems(items) });
            break;
        case "scan":
            Page page = await transaction.ScanAsync(DecodeScan(step));
            reads.Add(new
            {
                Version = transaction.ReadVersion,
                Items = EncodeItems(page.Items),
                More = page.ContinueKey != null,
                ContinueKey = Encoding.UTF8.GetString(page.ContinueKey ?? []),
                Covered = EncodeRange(page.CoveredStart, page.CoveredEnd),
            });
            break;
        case "put": transaction.Put(step.Key, step.Value, DecodeTtl(step.TTL), step.ExpireTime); break;
        case "delete": transaction.Delete(step.Key); break;
        case "delete_range": transaction.DeleteRange(step.Key, step.End); break;
        case "add": transaction.Add(step.Key, step.Delta, step.Min, step.Max, step.Clamp); break;
        case "script": transaction.SetScript(step.Value, ConvertTexts(step.Keys), ConvertTexts(step.Arguments)); break;
        case "version": transaction.RequireVersion(step.Key, step.Version); break;
        case "exists": transaction.RequireExists(step.Key); break;
        case "absent": transaction.RequireAbsent(step.Key); break;
        case "value": transaction.RequireValue(step.Key, step.Value); break;
        default: throw new InvalidOperationException("the plan fails");
    }
}

static Bytes[] ConvertTexts(string[] texts) => Array.ConvertAll(texts, text => (Bytes)text);

static ScanOptions DecodeScan(Step step) =>
    new() { Prefix = step.Prefix, Start = step.Key, End = step.End, Limit = step.Limit, Reverse = step.Reverse };

static TimeSpan? DecodeTtl(long? milliseconds) => milliseconds * TimeSpan.FromMilliseconds(1);

static object EncodeItems(IEnumerable<Item> items) => items.Select(item => new
{
    Key = $"{item.Key}",
    Value = item.Text,
    item.Version,
    Exists = item.Value != null,
    ExpireTime = item.ExpireTimeMicroseconds,
});

static object EncodeRange(Bytes start, Bytes end) => new { Start = $"{start}", End = $"{end}" };

static object EncodeOutcome(Outcome outcome) => new
{
    ID = outcome.TransactionId,
    Status = outcome.StatusName,
    outcome.Version,
    CommitTime = outcome.CommitTimeMicroseconds,
    AddResults = outcome.AddResults.Select(result => new { Index = result.Key, Number = result.Value }),
    Conflict = outcome.Conflict is not Conflict conflict ? null : new
    {
        conflict.Reason,
        Key = $"{conflict.Key}",
        Range = EncodeRange(conflict.Start, conflict.End),
        conflict.Version,
        WinnerID = conflict.WinnerTransactionId,
    },
    Failures = outcome.Failures.Select(failure =>
        new { failure.Reason, failure.Index, Key = $"{failure.Key}", failure.Version, failure.Number }),
};

record Step(string Kind, string Key, string Value, string End, string Prefix, string[] Keys, int Limit, bool Reverse,
    long Delta, long? Min, long? Max, bool Clamp, long Version, long? TTL, long ExpireTime, string[] Arguments);

record WatchPlan(string Prefix, long? AfterVersion, int Count);

record Plan(int Tag, string? IdempotencyKey, long? IdempotencyTTL, int MaxAttempts, Step[] Steps, WatchPlan? Watch,
    bool ReadsSnapshot, int CancelAfter, string Consumer, bool ReadsHistory);
