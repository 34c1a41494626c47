// A driver for Mono, which lacks System.Text.Json. It answers each plan with an add, a long snapshot and a watch.
using System;
using System.Security.Cryptography.X509Certificates;
using System.Text.RegularExpressions;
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
        await client.RunTransactionAsync(async transaction =>
        {
            await transaction.GetAsync("n");
            transaction.Add("n", 1);
        });
        await using Snapshot snapshot = await client.OpenSnapshotAsync();
        await foreach (Item item in snapshot.ScanAllAsync(new())) _ = long.Parse(item.Text);
        await foreach (WatchEvent mark in client.WatchAsync(new())) break;
    }
    catch (SeqkvException error)
    {
        fields = $",\"Reason\":\"{error.Reason}\",\"Message\":\"{Regex.Replace(error.Message, @"[""\\\n]", " ")}\"";
    }
    Console.WriteLine($"{{{Regex.Match(line, @"""Tag"":\d+")}{fields}}}");
}
