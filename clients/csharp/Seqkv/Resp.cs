#nullable enable
using System;
using System.Buffers;
using System.Buffers.Text;
using System.Collections.Generic;
using System.Globalization;
using System.IO;
using System.Text;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>The arguments of a command in RESP, without their array header.</summary>
    internal sealed class Command
    {
        // A marker, a 32-bit length and CRLF.
        private const int MaxHeaderBytes = 16;

        private readonly ArrayBufferWriter<byte> data = new ArrayBufferWriter<byte>();
        private int count;

        public bool IsEmpty => count == 0;
        public int ByteCount => data.WrittenCount;
        /// <summary>The first text argument.</summary>
        public string? Name { get; private set; }

        public Command Add(string text)
        {
            Name ??= text;
            int length = Encoding.UTF8.GetByteCount(text);
            WriteHeader(data, '$', length);
            data.Advance(Encoding.UTF8.GetBytes(text, data.GetSpan(length)));
            return EndArgument();
        }

        public Command Add(Bytes argument)
        {
            WriteHeader(data, '$', argument.Memory.Length);
            data.Write(argument.Memory.Span);
            return EndArgument();
        }

        public Command Add(long number) => Add(number.ToString(CultureInfo.InvariantCulture));

        public Command Add(Command other)
        {
            data.Write(other.data.WrittenSpan);
            count += other.count;
            Name ??= other.Name;
            return this;
        }

        /// <summary>Writes the command, with its header and after the arguments of prefix.</summary>
        public void Encode(Command prefix, ArrayBufferWriter<byte> output)
        {
            WriteHeader(output, '*', prefix.count + count);
            output.Write(prefix.data.WrittenSpan);
            output.Write(data.WrittenSpan);
        }

        private Command EndArgument()
        {
            WriteLineEnd(data);
            count++;
            return this;
        }

        private static void WriteHeader(ArrayBufferWriter<byte> output, char marker, int length)
        {
            Span<byte> header = output.GetSpan(MaxHeaderBytes);
            header[0] = (byte)marker;
            Utf8Formatter.TryFormat(length, header.Slice(1), out int digitCount);
            output.Advance(1 + digitCount);
            WriteLineEnd(output);
        }

        private static void WriteLineEnd(ArrayBufferWriter<byte> output)
        {
            Span<byte> lineEnd = output.GetSpan(2);
            (lineEnd[0], lineEnd[1]) = ((byte)'\r', (byte)'\n');
            output.Advance(2);
        }
    }

    internal readonly struct Reply
    {
        private readonly Reply[]? elements;

        public Reply(char marker, long number, byte[]? data = null, Reply[]? elements = null) =>
            (Marker, Number, Data, this.elements) = (marker, number, data, elements);

        public char Marker { get; }
        public long Number { get; }
        public byte[]? Data { get; }
        public Reply[] Elements => elements ?? Array.Empty<Reply>();
        public bool IsNull => Marker != ':' && Number < 0;
        public Bytes Bytes => new Bytes(Data);
        public string Text => Bytes.ToString();
        public Reply this[int index] => Elements[index];

        public SeqkvException DecodeError()
        {
            string[] parts = Text.Split(' ', 2);
            return new SeqkvException(parts[0] == "WRONGPASS" ? "UNAUTHENTICATED" : parts[0], parts[parts.Length - 1]);
        }
    }

    /// <summary>Reads RESP2 replies from a stream.</summary>
    internal sealed class ReplyReader
    {
        // It holds the longest bulk string, which is a value, and any line.
        private const int BufferBytes = 320 << 10;

        private readonly Stream stream;
        private readonly Action<int> onPartialInput;
        private readonly byte[] buffer = new byte[BufferBytes];
        // The arrays that still lack elements, each with the index of its next one.
        private readonly Stack<(Reply Array, int Index)> openArrays = new Stack<(Reply, int)>();
        private int start, end;

        /// <summary>onPartialInput gets the size of input that completes no reply.</summary>
        public ReplyReader(Stream stream, Action<int> onPartialInput) =>
            (this.stream, this.onPartialInput) = (stream, onPartialInput);

        public async ValueTask<Reply> ReadAsync()
        {
            Reply reply;
            for (int count = 0; !TryParseReply(out reply); AddInput(count))
            {
                if (count > 0) onPartialInput(count);
                CompactBuffer();
                count = await stream.ReadAsync(buffer.AsMemory(end)).ConfigureAwait(false);
            }
            return reply;
        }

        private void CompactBuffer()
        {
            Buffer.BlockCopy(buffer, start, buffer, 0, end - start);
            (start, end) = (0, end - start);
        }

        private void AddInput(int count) =>
            end += count > 0 ? count : throw new IOException("node closed the connection");

        private bool TryParseReply(out Reply reply)
        {
            while (TryParseElement(out reply))
            {
                int filledCount = 0;
                while (filledCount == reply.Elements.Length)
                {
                    if (openArrays.Count == 0) return true;
                    (Reply array, int index) = openArrays.Pop();
                    array.Elements[index] = reply;
                    (reply, filledCount) = (array, index + 1);
                }
                openArrays.Push((reply, filledCount));
            }
            return false;
        }

        /// <summary>Consumes one value, or the header of an array, if all of it has arrived.</summary>
        private bool TryParseElement(out Reply element)
        {
            element = default;
            ReadOnlySpan<byte> input = buffer.AsSpan(start, end - start);
            int length = input.IndexOf((byte)'\n') + 1;
            if (length == 0) return false;
            char marker = (char)input[0];
            if (marker == '+' || marker == '-')
            {
                element = new Reply(marker, 0, input.Slice(1, length - 3).ToArray());
            }
            else if (!":$*".Contains(marker) || !Utf8Parser.TryParse(input.Slice(1), out long number, out _))
            {
                throw new IOException("reply is not RESP; use the address of --resp-listen");
            }
            else if (marker == '$' && number >= 0)
            {
                if (input.Length < length + number + 2) return false;
                element = new Reply(marker, number, input.Slice(length, (int)number).ToArray());
                length += (int)number + 2;
            }
            else
            {
                element = new Reply(marker, number, elements: marker == '*' && number > 0 ? new Reply[number] : null);
            }
            start += length;
            return true;
        }
    }
}
