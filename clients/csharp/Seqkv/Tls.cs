#nullable enable
using System;
using System.IO;
using System.Linq;
using System.Net;
using System.Net.Security;
using System.Security.Authentication;
using System.Security.Cryptography;
using System.Security.Cryptography.X509Certificates;
using System.Text;
using System.Threading.Tasks;

namespace Seqkv
{
    /// <summary>TLS with given authorities. netstandard2.1 has no trust store of a client's own.</summary>
    internal static class Tls
    {
        private const string AlternativeNamesOid = "2.5.29.17", ExtendedKeyUsageOid = "2.5.29.37";
        private const string ServerAuthenticationOid = "1.3.6.1.5.5.7.3.1", AnyUsageOid = "2.5.29.37.0";
        private const byte DnsNameTag = 0x82, IpAddressTag = 0x87;

        public static async Task<Stream> StartAsync(
            Stream plaintext, string host, X509Certificate2Collection authorities)
        {
            string? problem = null;
            var tls = new SslStream(plaintext, false, (_, certificate, receivedChain, errors) =>
                (problem = FindProblem(certificate, receivedChain, errors, host, authorities)) == null);
            try
            {
                await tls.AuthenticateAsClientAsync(host).ConfigureAwait(false);
            }
            catch (Exception error) when (problem != null)
            {
                throw new AuthenticationException("certificate is not trusted: " + problem, error);
            }
            return tls;
        }

        private static string? FindProblem(
            X509Certificate? certificate, X509Chain? receivedChain, SslPolicyErrors errors, string host,
            X509Certificate2Collection authorities)
        {
            errors &= ~SslPolicyErrors.RemoteCertificateChainErrors;
            if (certificate == null || errors != SslPolicyErrors.None) return errors.ToString();
            using var leaf = new X509Certificate2(certificate);
            // Mono reports a wrong host as an error of the chain, like the unknown root that is expected here.
            if (!HasHost(leaf, host)) return $"it is not valid for {host}";
            using var chain = new X509Chain();
            chain.ChainPolicy.RevocationMode = X509RevocationMode.NoCheck;
            chain.ChainPolicy.VerificationFlags = X509VerificationFlags.AllowUnknownCertificateAuthority;
            chain.ChainPolicy.ExtraStore.AddRange(authorities);
            // The node sends its intermediate authorities.
            if (receivedChain != null) chain.ChainPolicy.ExtraStore.AddRange(receivedChain.ChainPolicy.ExtraStore);
            try
            {
                if (!chain.Build(leaf)) return string.Join(", ", chain.ChainStatus.Select(status => status.Status));
            }
            catch (Exception error) when (error is CryptographicException or NotSupportedException)
            {
                return error.Message + " Mono verifies only RSA certificates; use 'seqkv certs --key-type rsa'";
            }
            foreach (X509ChainElement element in chain.ChainElements)
            {
                if (!AllowsServerAuthentication(element.Certificate)) return "its key usage lacks serverAuth";
                foreach (X509Certificate2 authority in authorities)
                {
                    if (authority.RawData.AsSpan().SequenceEqual(element.Certificate.RawData)) return null;
                }
            }
            return "its chain has none of TlsAuthorities";
        }

        private static bool AllowsServerAuthentication(X509Certificate2 certificate) =>
            certificate.Extensions[ExtendedKeyUsageOid] is not X509Extension extension ||
            new X509EnhancedKeyUsageExtension(extension, extension.Critical).EnhancedKeyUsages.Cast<Oid>()
                .Any(usage => usage.Value is ServerAuthenticationOid or AnyUsageOid);

        private static bool HasHost(X509Certificate2 leaf, string host)
        {
            ReadOnlySpan<byte> extension = leaf.Extensions[AlternativeNamesOid]?.RawData;
            bool isAddress = IPAddress.TryParse(host, out IPAddress address);
            string[] patterns = { host, host.Contains('.') ? "*." + host.Split('.', 2)[1] : host };
            for (ReadOnlySpan<byte> names = TakeDerContent(ref extension); !names.IsEmpty;)
            {
                byte tag = names[0];
                byte[] name = TakeDerContent(ref names).ToArray();
                if (isAddress
                    ? tag == IpAddressTag && name.SequenceEqual(address.GetAddressBytes())
                    : tag == DnsNameTag &&
                        patterns.Contains(Encoding.ASCII.GetString(name), StringComparer.OrdinalIgnoreCase))
                {
                    return true;
                }
            }
            return false;
        }

        /// <summary>Removes the first DER element of input and returns its content. Malformed input throws.</summary>
        private static ReadOnlySpan<byte> TakeDerContent(ref ReadOnlySpan<byte> input)
        {
            if (input.IsEmpty) return input;
            int length = input[1], start = 2;
            if (length >= 0x80)
            {
                int end = start + length - 0x80;
                for (length = 0; start < end; start++) length = checked(length * 256 + input[start]);
            }
            ReadOnlySpan<byte> content = input.Slice(start, length);
            input = input.Slice(start + length);
            return content;
        }
    }
}
