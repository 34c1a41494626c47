#nullable enable
using System;
using System.Collections.Generic;
using System.Diagnostics;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>
    /// One attempt of a transaction. Its reads see one snapshot and its own writes. Writes and conditions are
    /// buffered. Await each read before the next one and before returning. Once a read has failed, it cannot commit.
    /// Any use after the transaction function has returned throws InvalidOperationException.
    /// </summary>
    public sealed class Transaction
    {
        // Each check waits for a commit.
        private const int KeysPerExpiryCheck = 1000;
        // The reply for so many keys is below the limit of a read with any values.
        private const int FallbackKeysPerExpiryCheck = 100;

        private readonly NodeSet nodes;
        // It precedes the first attempt.
        private readonly long startTimestamp;
        private List<(Bytes Key, long Version)>? expiredKeys;
        private readonly CancellationToken cancellation;
        private readonly Command idempotency = new(), reads = new(), conditions = new(), script = new();
        private readonly Command label = new();
        private readonly MutationList mutations = new();
        private readonly HashSet<Bytes> readKeys = new();
        private bool hasAdd, isReading;
        // It orders the return of the function and each write of a leftover task, which is then whole or throws.
        private readonly object writeLock = new();
        private volatile bool hasReturned;
        private SeqkvException? readError;

        internal Transaction(
            NodeSet nodes, TransactionOptions options, long startTimestamp, CancellationToken cancellation)
        {
            (this.nodes, this.startTimestamp, this.cancellation) = (nodes, startTimestamp, cancellation);
            if (options.IdempotencyKey is Bytes key) idempotency.Add("IDEMPOTENCY-KEY").Add(key);
            if (options.IdempotencyTtl is TimeSpan ttl) idempotency.Add("IDEMPOTENCY-TTL").Add(GetMilliseconds(ttl));
            if (!string.IsNullOrEmpty(options.Label)) label.Add("LABEL").Add(options.Label);
        }

        /// <summary>The ID under which this attempt commits. The first read sets it.</summary>
        public string? Id { get; private set; }
        /// <summary>The version of the snapshot. The first read sets it.</summary>
        public long? ReadVersion { get; private set; }

        public async Task<Item> GetAsync(Bytes key) => (await GetManyAsync(key).ConfigureAwait(false))[0];

        /// <summary>
        /// Reads keys in one round trip. The transaction conflicts if another one writes any of them first.
        /// </summary>
        public async Task<Item[]> GetManyAsync(params Bytes[] keys)
        {
            ThrowIfReturned();
            var command = new Command().Add("SEQKV.READ").Add(keys.Length);
            foreach (Bytes key in keys)
            {
                command.Add(key);
                using WriteScope scope = BeginWrite();
                // The copy keeps the set valid if the caller reuses its array.
                if (readKeys.Add(key.Memory.ToArray())) reads.Add("READ-KEY").Add(key);
            }
            Reply reply = await ReadAsync(command, mutations.SelectKeys(keys)).ConfigureAwait(false);
            Item[] items = Item.DecodeItems(keys, reply);
            if (reply.Elements.Length > 4) RecordExpired(items, reply, 4);
            return items;
        }

        /// <summary>
        /// Reads one page. The transaction conflicts if another one first writes into the range that it covered.
        /// </summary>
        public async Task<Page> ScanAsync(ScanOptions options)
        {
            ThrowIfReturned();
            Reply reply = await ReadAsync(options.BuildCommand(), mutations.SelectScan(options)).ConfigureAwait(false);
            var page = new Page(reply);
            if (reply.Elements.Length > 7) RecordExpired(page.Items, reply, 7);
            using WriteScope scope = BeginWrite();
            reads.Add("READ-RANGE").Add(page.CoveredStart).Add(page.CoveredEnd);
            return page;
        }

        /// <summary>
        /// Sets key to value. It expires ttl after the commit, at expireTimeMicroseconds if that is not 0, or never.
        /// </summary>
        public void Put(Bytes key, Bytes value, TimeSpan? ttl = null, long expireTimeMicroseconds = 0)
        {
            using WriteScope scope = BeginWrite();
            Command statement = mutations.AddWrite("PUT", key).Add(value);
            if (ttl != null) statement.Add("TTL").Add(GetMilliseconds(ttl.Value));
            if (expireTimeMicroseconds != 0) statement.Add("EXPIRE-TIME").Add(expireTimeMicroseconds);
        }

        public void Delete(Bytes key)
        {
            using WriteScope scope = BeginWrite();
            mutations.AddWrite("DELETE", key);
        }

        /// <summary>Removes the keys from start up to but excluding end, which must not be empty.</summary>
        public void DeleteRange(Bytes start, Bytes end)
        {
            using WriteScope scope = BeginWrite();
            mutations.AddRangeDelete(start, end);
        }

        /// <summary>
        /// Adds delta to the decimal number at key, without a conflict. A sum outside the bounds fails the
        /// transaction, or with clamp stops at the bound.
        /// </summary>
        public void Add(Bytes key, long delta, long? minimum = null, long? maximum = null, bool clamp = false)
        {
            using WriteScope scope = BeginWrite();
            Command statement = mutations.AddWrite("ADD", key).Add(delta);
            hasAdd = true;
            if (minimum != null) statement.Add("MIN").Add(minimum.Value);
            if (maximum != null) statement.Add("MAX").Add(maximum.Value);
            if (clamp) statement.Add("CLAMP");
        }

        /// <summary>
        /// Makes the sequencer run the Lua code source at the commit, if the reads, conditions and adds pass. The script
        /// sees the latest values of keys and never conflicts. Other mutations must not write those keys, and reads do
        /// not see its writes. Its result is in Outcome.ScriptResult.
        /// </summary>
        public void SetScript(string source, Bytes[] keys, params Bytes[] arguments)
        {
            var statement = new Command().Add("SCRIPT").Add((Bytes)source).Add(keys.Length);
            foreach (Bytes key in keys) statement.Add(key);
            statement.Add(arguments.Length);
            foreach (Bytes argument in arguments) statement.Add(argument);
            using WriteScope scope = BeginWrite();
            script.Add(statement);
        }

        /// <summary>Fails the transaction unless key has version just before it. An absent key has version 0.</summary>
        public void RequireVersion(Bytes key, long version) =>
            AddCondition(new Command().Add("REQUIRE-VERSION").Add(key).Add(version));

        public void RequireExists(Bytes key) => AddCondition(new Command().Add("REQUIRE-EXISTS").Add(key));

        public void RequireAbsent(Bytes key) => AddCondition(new Command().Add("REQUIRE-ABSENT").Add(key));

        public void RequireValue(Bytes key, Bytes value) =>
            AddCondition(new Command().Add("REQUIRE-VALUE").Add(key).Add(value));

        private static long GetMilliseconds(TimeSpan ttl) => (long)Math.Round(ttl.TotalMilliseconds);

        private void ThrowIfReturned()
        {
            if (hasReturned) throw new InvalidOperationException("transaction was used after its function had returned");
        }

        /// <summary>Holds writeLock until it is disposed.</summary>
        private readonly struct WriteScope : IDisposable
        {
            private readonly object writeLock;

            public WriteScope(object writeLock) => Monitor.Enter(this.writeLock = writeLock);

            public void Dispose() => Monitor.Exit(writeLock);
        }

        private WriteScope BeginWrite()
        {
            var scope = new WriteScope(writeLock);
            if (hasReturned) scope.Dispose();
            ThrowIfReturned();
            return scope;
        }

        private void AddCondition(Command condition)
        {
            using WriteScope scope = BeginWrite();
            conditions.Add(condition);
        }

        private bool NeedsCommit => !(idempotency.IsEmpty && conditions.IsEmpty && script.IsEmpty && mutations.IsEmpty);

        private void ThrowUnlessUsable()
        {
            if (isReading) readError ??= new SeqkvException("INVALID_ARGUMENT", "an earlier read was not awaited");
            if (readError != null) throw readError;
        }

        /// <summary>The node checks the idempotency key and lays those mutations over the snapshot.</summary>
        private async Task<Reply> ReadAsync(Command command, List<int> mutationIndexes)
        {
            ThrowUnlessUsable();
            isReading = true;
            if (ReadVersion is long version) command.Add("READ-VERSION").Add(version);
            else command.Add(idempotency);
            mutations.Encode(mutationIndexes, command);
            Response response = await nodes.CallAsync(command, cancellation).ConfigureAwait(false);
            Reply reply = response.Reply;
            readError ??= response.Error ??
                (reply[0].Marker == ':' ? null : new OutcomeException(new Outcome(reply, mutationIndexes)));
            if (readError != null) throw readError;
            (ReadVersion, Id, isReading) = (ReadVersion ?? reply[0].Number, Id ?? reply[1].Text, false);
            return reply;
        }

        /// <summary>
        /// Records the items that expired before the first attempt. With a later cutoff, retries might not end.
        /// reply has the expiry clock at clockIndex, and then the versions of the stored rows under the adds, if any.
        /// </summary>
        private void RecordExpired(IReadOnlyList<Item> items, Reply reply, int clockIndex)
        {
            long expiryClock = reply[clockIndex].Number;
            long cutoff = expiryClock - (long)(1e6 * (Stopwatch.GetTimestamp() - startTimestamp) / Stopwatch.Frequency);
            using WriteScope scope = BeginWrite();
            for (int row = 0; row < items.Count; row++)
            {
                Item item = items[row];
                long version = item.Version, deadline = item.ExpireTimeMicroseconds;
                if (version == 0 && reply.Elements.Length > clockIndex + 1) version = reply[clockIndex + 1][row].Number;
                if (version == 0 || deadline == 0 || deadline > cutoff) continue;
                (expiredKeys ??= new()).Add((item.Key.Memory.ToArray(), version));
            }
        }

        /// <summary>
        /// Fails an attempt that sends no commit if the sequencer agrees that a recorded key has expired.
        /// </summary>
        private async Task<SeqkvException?> CheckExpiredAsync()
        {
            lock (writeLock) hasReturned = true;
            bool hasChanged = false;
            for (int offset = 0, keysPerCheck = KeysPerExpiryCheck; offset < expiredKeys?.Count;)
            {
                int count = Math.Min(keysPerCheck, expiredKeys.Count - offset);
                // A fresh read waits for the deletion of expired keys. It gets all, so that one retry is enough.
                var command = new Command().Add("SEQKV.READ").Add(count);
                for (int index = 0; index < count; index++) command.Add(expiredKeys[offset + index].Key);
                // A node before protocol version 7 refuses KEYS-ONLY, which the smaller chunks do not need.
                if (count > FallbackKeysPerExpiryCheck) command.Add("KEYS-ONLY");
                Response response = await nodes.CallAsync(command, cancellation).ConfigureAwait(false);
                if (response.Error?.Reason == "INVALID_ARGUMENT" && count > FallbackKeysPerExpiryCheck)
                {
                    keysPerCheck = FallbackKeysPerExpiryCheck;
                    continue;
                }
                if (response.Error != null) return response.Error;
                for (int index = 0; index < count; index++)
                {
                    hasChanged |= response.Reply[2][2 * index + 1].Number != expiredKeys[offset + index].Version;
                }
                offset += count;
            }
            const string message = "snapshot has a key that expired before the transaction";
            return hasChanged ? new SeqkvException("SNAPSHOT_EXPIRED", message) : null;
        }

        /// <summary>
        /// Runs function and commits. It returns an outcome, or the error of a read, which takes precedence over
        /// what function did about it.
        /// </summary>
        internal async Task<(Outcome?, SeqkvException?)> RunAsync(Func<Transaction, Task> function)
        {
            try
            {
                await FunctionContext.RunAsync(() => function(this)).ConfigureAwait(false);
                ThrowUnlessUsable();
            }
            catch (Exception) when (readError != null)
            {
                // The arguments of a failed add may depend on an expired value.
                if (readError is OutcomeException && expiredKeys != null &&
                    await CheckExpiredAsync().ConfigureAwait(false) is SeqkvException error)
                {
                    return (null, error);
                }
                return ((readError as OutcomeException)?.Outcome, readError);
            }
            catch (Exception failure) when (
                expiredKeys != null && !(failure is OperationCanceledException && cancellation.IsCancellationRequested))
            {
                if (await CheckExpiredAsync().ConfigureAwait(false) is SeqkvException error) return (null, error);
                throw;
            }
            finally
            {
                lock (writeLock) hasReturned = true;
            }
            if (expiredKeys != null && !NeedsCommit &&
                await CheckExpiredAsync().ConfigureAwait(false) is SeqkvException expiryError)
            {
                return (null, expiryError);
            }
            return (await CommitAsync().ConfigureAwait(false), null);
        }

        private async Task<Outcome> CommitAsync()
        {
            if (!NeedsCommit) return new Outcome(ReadVersion ?? 0);
            Id ??= (await nodes.CallAsync(new Command().Add("SEQKV.NEWID"), cancellation).ConfigureAwait(false))
                .GetReplyOrThrow().Text;
            var commit = new Command().Add("SEQKV.COMMIT").Add(Id).Add(idempotency).Add(label)
                .Add(conditions).Add(script);
            mutations.EncodeAll(commit);
            if (ReadVersion is long version) commit.Add("READ-VERSION").Add(version).Add(reads);
            try
            {
                return await SendCommitAsync(commit).ConfigureAwait(false);
            }
            catch (Exception error) when (error is not SeqkvException)
            {
                // For example, the process is out of memory or threads.
                throw new OutcomeUnknownException(Id, error);
            }
        }

        private async Task<Outcome> SendCommitAsync(Command commit)
        {
            Response response = await nodes.CallAsync(commit, cancellation).ConfigureAwait(false);
            if (response.Error != null && response.MayHaveRun)
            {
                var query = new Command().Add("SEQKV.GETOUTCOME").Add(Id!);
                Outcome outcome = await ResolveAsync(query).ConfigureAwait(false);
                // A query omits the add results for a token with prefixes. A resend gets them.
                bool lacksAddResults = outcome.Status == Status.Committed && hasAdd && outcome.AddResults.Count == 0;
                return lacksAddResults ? await ResolveAsync(commit).ConfigureAwait(false) : outcome;
            }
            return new Outcome(response.GetReplyOrThrow());
        }

        private async Task<Outcome> ResolveAsync(Command command)
        {
            Response response = await nodes.CallAsync(command, cancellation, outlastsOutage: true)
                .ConfigureAwait(false);
            if (response.Error != null) throw new OutcomeUnknownException(Id!, response.Error);
            return new Outcome(response.Reply);
        }
    }
}
