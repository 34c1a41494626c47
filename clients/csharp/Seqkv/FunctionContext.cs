#nullable enable
using System;
using System.Threading;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>
    /// Runs a transaction function in the caller's synchronization context or task scheduler, and counts the async void
    /// methods that it starts. Those report their start and end only to the current SynchronizationContext.
    /// </summary>
    internal sealed class FunctionContext : SynchronizationContext
    {
        private readonly SynchronizationContext? callerContext = Current;
        private readonly TaskScheduler callerScheduler = TaskScheduler.Current;
        private int operationCount;

        /// <summary>Waits for function, and throws if it has left an async void method running.</summary>
        public static async Task RunAsync(Func<Task> function)
        {
            var context = new FunctionContext();
            Task task = null!;
            context.Invoke(_ => task = function(), null);
            await task.ConfigureAwait(false);
            // StartNew and ContinueWith wrap the task of an async lambda in another one, which ends at its first await.
            while (task.GetType().GetProperty("Result")?.GetValue(task) is Task inner)
            {
                await (task = inner).ConfigureAwait(false);
            }
            if (Volatile.Read(ref context.operationCount) > 0)
            {
                throw new InvalidOperationException(
                    "transaction function returned while an async void method was running; return a Task and await it");
            }
        }

        public override SynchronizationContext CreateCopy() => this;

        public override void OperationStarted()
        {
            Interlocked.Increment(ref operationCount);
            callerContext?.OperationStarted();
        }

        public override void OperationCompleted()
        {
            Interlocked.Decrement(ref operationCount);
            callerContext?.OperationCompleted();
        }

        public override void Send(SendOrPostCallback callback, object? state)
        {
            if (callerContext != null) callerContext.Send(_ => Invoke(callback, state), null);
            else Invoke(callback, state);
        }

        public override void Post(SendOrPostCallback callback, object? state)
        {
            void Run(object? _) => Invoke(callback, state);
            if (callerContext != null) callerContext.Post(Run, null);
            else if (callerScheduler == TaskScheduler.Default) ThreadPool.QueueUserWorkItem<object?>(Run, null, true);
            else Task.Factory.StartNew(Run, null, CancellationToken.None, TaskCreationOptions.None, callerScheduler);
        }

        private void Invoke(SendOrPostCallback callback, object? state)
        {
            SynchronizationContext? previous = Current;
            SetSynchronizationContext(this);
            try
            {
                callback(state);
            }
            finally
            {
                SetSynchronizationContext(previous);
            }
        }
    }
}
