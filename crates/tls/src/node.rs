//! A node's side: it shows its certificate both ways, and tells callers that have one from those that do not.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anabranch_model::{Address, Result, Secret};
use anabranch_platform::{Caller, Reading, Socket, TlsLayer, text};
use async_trait::async_trait;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, ServerConfig};
use tokio::io::AsyncReadExt;
use tokio_rustls::TlsAcceptor;

use crate::accepted::{self, by_record};
use crate::credentials::{TWO_TOKENS, Token, provider, trusting, with_extractable_keys};
use crate::record_layer::{self, Accepted};
use crate::renewal::{Certificates, Renewable};
use crate::short_chains::ShortChains;
use crate::stream::join;
use crate::{Credentials, unusable};

pub const CA_FILE: &str = "ca.pem";
pub const CERTIFICATE_FILE: &str = "node.pem";
pub const KEY_FILE: &str = "node.key";

/// Its clones, and the credentials that it gives, all follow a [renewal](NodeCerts::keep_renewed).
#[derive(Clone)]
pub struct NodeCerts {
    pub(crate) folder: PathBuf,
    pub(crate) certificates: Renewable<Certificates>,
    pub(crate) is_renewal_failing: Arc<AtomicBool>,
    own: Credentials,
    for_bearers: Renewable<ClientConfig>,
    pub(crate) calls: Renewable<ServerConfig>,
    https: Renewable<ServerConfig>,
}

impl NodeCerts {
    /// `folder` is one that `Authority::issue` made.
    pub fn load(folder: &Path) -> Result<Self> {
        let certificates = Certificates::load(folder)?;
        let (roots, chain) = (certificates.roots.clone(), certificates.chain.clone());
        let key_path = folder.join(KEY_FILE);
        // The parser's own words might quote the file.
        let key = text::read_file(&key_path)
            .ok()
            .and_then(|pem| PrivateKeyDer::from_pem_slice(pem.as_bytes()).ok());
        let key = key.ok_or_else(|| unusable(&key_path)("it cannot be read, or holds no key"))?;
        let acceptor = |verifier: Arc<dyn ClientCertVerifier>| {
            let builder =
                ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
            let mut config = builder
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain.clone(), key.clone_key())?;
            config.send_tls13_tickets = 0;
            config.enable_secret_extraction = true;
            Ok::<_, rustls::Error>(Arc::new(config))
        };
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let verifier = verifier.allow_unauthenticated().build().map_err(unusable(folder))?;
        let own = trusting(roots.clone()).with_client_auth_cert(chain.clone(), key.clone_key());
        let mut own = own.map_err(unusable(folder))?;
        // etcd insists on this, and nodes ignore it.
        own.alpn_protocols = vec![b"h2".into()];
        Ok(Self {
            folder: folder.into(),
            certificates: Arc::new(certificates).into(),
            is_renewal_failing: Arc::default(),
            own: Credentials { config: with_extractable_keys(own).into(), token: None },
            for_bearers: with_extractable_keys(trusting(roots).with_no_client_auth()).into(),
            calls: acceptor(Arc::new(ShortChains(verifier))).map_err(unusable(folder))?.into(),
            https: acceptor(WebPkiClientVerifier::no_client_auth()).map_err(unusable(folder))?.into(),
        })
    }

    /// From now on, new connections use the other's files.
    pub(crate) fn replace_with(&self, other: &Self) {
        self.certificates.replace_with(&other.certificates);
        self.own.config.replace_with(&other.own.config);
        self.for_bearers.replace_with(&other.for_bearers);
        self.calls.replace_with(&other.calls);
        self.https.replace_with(&other.https);
    }

    /// Whether its certificate is for a machine that is reached as `host`.
    pub fn names(&self, host: &str) -> bool {
        self.certificates.get().names(host)
    }

    /// These may do anything, so never use them on a client's behalf.
    pub fn credentials(&self) -> Credentials {
        self.own.clone()
    }

    /// For acting on a client's behalf, with no more than its rights.
    pub fn credentials_for(&self, token: Secret) -> Credentials {
        Credentials { config: self.for_bearers.clone(), token: Some(Token::Fixed(token)) }
    }

    /// Proves nothing about the caller.
    pub async fn accept_https(&self, socket: Socket) -> io::Result<Socket> {
        Ok(accepted::socket(TlsAcceptor::from(self.https.get()).accept(by_record(join(socket))).await?))
    }
}

#[async_trait]
impl TlsLayer for NodeCerts {
    async fn connect(&self, socket: Socket, address: &Address) -> io::Result<Socket> {
        self.own.connect(socket, address).await
    }

    async fn connect_to_other_program(&self, socket: Socket, address: &Address) -> io::Result<Socket> {
        self.own.connect_to_other_program(socket, address).await
    }

    async fn accept(&self, socket: Socket) -> io::Result<(Socket, Caller)> {
        match record_layer::accept(socket, self.calls.get()).await? {
            Accepted::Plain(socket) => Ok((socket, Caller::Stranger)),
            Accepted::Certified(socket) => Ok((socket, Caller::Node)),
            Accepted::Anonymous(mut socket) => {
                let mut token = Secret(Default::default());
                socket.reader.read_exact(&mut token.0).await?;
                if token.0 != TWO_TOKENS {
                    return Ok((socket, Caller::Bearer(token)));
                }
                let mut first = token.clone();
                socket.reader.read_exact(&mut token.0).await?;
                socket.reader.read_exact(&mut first.0).await?;
                Ok((socket, Caller::Renewed { token, first }))
            }
        }
    }

    fn readings(&self) -> Vec<Reading> {
        self.certificate_readings()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering::Relaxed;

    use rcgen::{BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer};
    use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256};
    use rustls::crypto::cipher::OutboundPlainMessage;
    use rustls::sign::{CertifiedKey, SingleCertAndKey};
    use rustls::{CipherSuite, ConnectionTrafficSecrets, ContentType, NamedGroup, ProtocolVersion};
    use tokio::io::AsyncWriteExt;
    use tokio_rustls::TlsConnector;

    use super::*;
    use crate::Authority;
    use crate::stream::split;

    #[tokio::test]
    async fn a_handshake_uses_only_the_algorithms_that_are_quick() {
        let folder = tempfile::tempdir().unwrap();
        let machine = Authority::open(folder.path()).unwrap().issue(&["a"]).unwrap();
        let certs = NodeCerts::load(&machine).unwrap();
        let (near, far) = tokio::io::duplex(1 << 16);
        let connect = TlsConnector::from(certs.for_bearers.get()).connect("a".try_into().unwrap(), near);
        let (client, _server) =
            tokio::try_join!(connect, TlsAcceptor::from(certs.calls.get()).accept(far)).unwrap();
        let agreed = client.get_ref().1;
        assert_eq!(agreed.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
        assert_eq!(agreed.negotiated_cipher_suite().unwrap().suite(), CipherSuite::TLS13_AES_128_GCM_SHA256);
        for path in [folder.path().join("ca.key"), machine.join(KEY_FILE)] {
            let key = KeyPair::from_pem(&std::fs::read_to_string(path).unwrap()).unwrap();
            assert_eq!(key.algorithm(), &PKCS_ECDSA_P256_SHA256);
        }
    }

    /// The two have different record layers, and the same limits.
    #[derive(Clone, Copy)]
    enum Port {
        Calls,
        Https,
    }

    const PORTS: [Port; 2] = [Port::Calls, Port::Https];

    impl Port {
        /// Gives a socket from which a token has been read.
        async fn accept(self, certs: &NodeCerts, socket: Socket) -> io::Result<Socket> {
            if let Self::Calls = self {
                return Ok(certs.accept(socket).await?.0);
            }
            let mut socket = certs.accept_https(socket).await?;
            socket.reader.read_exact(&mut [0; 32]).await.map(|_| socket)
        }
    }

    /// Certificates that anyone can make. They lead to no authority, by a quarter of a million paths.
    fn maze() -> Arc<SingleCertAndKey> {
        let named = |name: &str| {
            let mut params = CertificateParams::new(["a".to_owned()]).unwrap();
            params.distinguished_name = DistinguishedName::new();
            params.distinguished_name.push(DnType::CommonName, name);
            params.is_ca =
                if name == "leaf" { IsCa::NoCa } else { IsCa::Ca(BasicConstraints::Unconstrained) };
            (params, KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).unwrap())
        };
        let issue = |(params, key): &(CertificateParams, KeyPair), layer: usize| {
            let (issuer, issuer_key) = named(&layer.to_string());
            params.signed_by(key, &Issuer::new(issuer, issuer_key)).unwrap().der().clone()
        };
        let leaf = named("leaf");
        let layers = (0..48).map(|it| issue(&named(&(it / 8).to_string()), it / 8 + 1));
        let others = (0..100).map(|_| issue(&named("other"), 9));
        let chain = [issue(&leaf, 0)].into_iter().chain(layers).chain(others).collect();
        let key = PrivateKeyDer::try_from(leaf.1.serialize_der()).unwrap();
        Arc::new(CertifiedKey::from_der(chain, key, &provider()).unwrap().into())
    }

    /// The search would take seconds, in one step, on the thread that serves everyone.
    #[tokio::test]
    async fn no_path_is_searched_for_among_a_strangers_many_certificates() {
        let folder = tempfile::tempdir().unwrap();
        let certs = NodeCerts::load(&Authority::open(folder.path()).unwrap().issue(&["a"]).unwrap()).unwrap();
        let mut caller = ClientConfig::clone(&certs.for_bearers.get());
        caller.client_auth_cert_resolver = maze();
        let server = ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
        let server = server.unwrap().with_no_client_auth().with_cert_resolver(maze());
        let hostile_caller = (Arc::new(caller), TlsAcceptor::from(certs.calls.get()));
        let hostile_server = (certs.own.config.get(), TlsAcceptor::from(Arc::new(server)));
        for (caller, server) in [hostile_caller, hostile_server] {
            let (near, far) = tokio::io::duplex(1 << 20);
            let connect = TlsConnector::from(caller).connect("a".try_into().unwrap(), near);
            let error = tokio::try_join!(connect, server.accept(far)).unwrap_err().to_string();
            assert!(error.contains("too many certificates"), "{error}");
        }
    }

    /// A record of one byte costs far more than its bytes do, and a caller can have megabytes of them waiting.
    #[tokio::test]
    async fn a_flood_of_tiny_records_is_read_a_few_at_a_time() {
        for port in PORTS {
            let folder = tempfile::tempdir().unwrap();
            let certs =
                NodeCerts::load(&Authority::open(folder.path()).unwrap().issue(&["a"]).unwrap()).unwrap();
            let (near, far) = tokio::io::duplex(1 << 22);
            let send = async {
                let connector = TlsConnector::from(certs.for_bearers.get());
                let mut client = connector.connect("a".try_into().unwrap(), near).await?;
                for _ in 0..32 + 50_000 {
                    client.write_all(&[1]).await?;
                }
                client.shutdown().await.map(|()| client)
            };
            let (_client, mut server) = tokio::try_join!(send, port.accept(&certs, split(far))).unwrap();
            let (mut buffer, mut records) = (vec![0; 1 << 20], 0);
            while let bytes @ 1.. = server.reader.read(&mut buffer).await.unwrap() {
                assert!(bytes <= 256, "{bytes} records were read before any other task could run");
                records += bytes;
            }
            assert_eq!(records, 50_000);
        }
    }

    /// Has a client send its token and then these records, and hang up. Gives why the server stops reading.
    async fn send_records(port: Port, records: impl IntoIterator<Item = (ContentType, &[u8])>) -> io::Error {
        let folder = tempfile::tempdir().unwrap();
        let certs = NodeCerts::load(&Authority::open(folder.path()).unwrap().issue(&["a"]).unwrap()).unwrap();
        let mut config = ClientConfig::clone(&certs.for_bearers.get());
        config.enable_secret_extraction = true;
        let (near, far) = tokio::io::duplex(1 << 20);
        let connect = async {
            let mut client =
                TlsConnector::from(Arc::new(config)).connect("a".try_into().unwrap(), near).await?;
            client.write_all(&[1; 32]).await.map(|()| client)
        };
        let (client, mut server) = tokio::try_join!(connect, port.accept(&certs, split(far))).unwrap();

        let (mut near, client) = client.into_inner();
        let suite = client.negotiated_cipher_suite().unwrap().tls13().unwrap();
        let (first, secrets) = client.dangerous_extract_secrets().unwrap().tx;
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else { panic!("another cipher") };
        let mut encrypter = suite.aead_alg.encrypter(key, iv);
        for (number, (typ, part)) in (first..).zip(records) {
            let record =
                OutboundPlainMessage { typ, version: ProtocolVersion::TLSv1_2, payload: part.into() };
            near.write_all(&encrypter.encrypt(record, number).unwrap().encode()).await.unwrap();
        }
        near.shutdown().await.unwrap();
        server.reader.read_to_end(&mut Vec::new()).await.unwrap_err()
    }

    /// TLS would keep the parts until the message is whole, and nothing counts them.
    #[test]
    fn a_client_that_sends_most_of_a_huge_handshake_message_after_its_token_is_not_waited_for() {
        for port in PORTS {
            let key_update = [&[24, 0, 0xfa, 0][..], &[0; 60_000]].concat();
            let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
            let error = runtime.block_on(send_records(
                port,
                key_update.chunks(16 << 10).map(|part| (ContentType::Handshake, part)),
            ));
            assert_ne!(
                error.kind(),
                io::ErrorKind::UnexpectedEof,
                "it was all kept, until the client hung up"
            );
        }
    }

    /// A client may pad every record to the largest size, even one with no data, such as an update of its key.
    #[tokio::test]
    async fn a_padded_record_without_data_may_come_before_a_large_one() {
        for port in PORTS {
            // A record's true type is its last byte that is not zero.
            let mut padded = vec![0; 16 << 10];
            padded[0] = ContentType::ApplicationData.into();
            let records =
                [(ContentType::Unknown(0), &padded[..]), (ContentType::ApplicationData, &[1; 16 << 10])];
            assert_eq!(send_records(port, records).await.kind(), io::ErrorKind::UnexpectedEof);
        }
    }

    #[tokio::test]
    async fn records_of_the_largest_size_are_taken_between_updates_of_the_key_however_they_are_read() {
        for port in PORTS {
            let folder = tempfile::tempdir().unwrap();
            let certs =
                NodeCerts::load(&Authority::open(folder.path()).unwrap().issue(&["a"]).unwrap()).unwrap();
            let data = Vec::from_iter((0..1_000_000_u32).map(|it| (it % 251) as u8));
            for (pipe_bytes, read_bytes) in
                [(1 << 21, 1 << 20), (1 << 21, 7), (1000, 1 << 20), (5000, 16 << 10)]
            {
                let (near, far) = tokio::io::duplex(pipe_bytes);
                let send = async {
                    let connector = TlsConnector::from(certs.for_bearers.get());
                    let mut client = connector.connect("a".try_into().unwrap(), near).await?;
                    client.write_all(&[1; 32]).await?;
                    for part in data.chunks(48 << 10) {
                        client.get_mut().1.refresh_traffic_keys().unwrap();
                        client.write_all(part).await?;
                    }
                    client.shutdown().await.map(|()| client)
                };
                let receive = async {
                    let mut server = port.accept(&certs, split(far)).await?;
                    let (mut all, mut buffer) = (Vec::<u8>::new(), vec![0; read_bytes]);
                    while let bytes @ 1.. = server.reader.read(&mut buffer).await? {
                        all.extend(&buffer[..bytes]);
                    }
                    Ok((all, server))
                };
                let (_, (received, _)) = tokio::try_join!(send, receive).unwrap();
                assert!(received == data);
            }
        }
    }

    /// The part follows a whole record at once, as it would to keep the buffer of TLS large.
    #[tokio::test]
    async fn the_server_is_told_of_the_part_of_a_record_that_tls_keeps() {
        for port in PORTS {
            let folder = tempfile::tempdir().unwrap();
            let certs =
                NodeCerts::load(&Authority::open(folder.path()).unwrap().issue(&["a"]).unwrap()).unwrap();
            let (near, far) = tokio::io::duplex(1 << 20);
            let connect = async {
                let connector = TlsConnector::from(certs.for_bearers.get());
                let mut client = connector.connect("a".try_into().unwrap(), near).await?;
                client.write_all(&[1; 32]).await.map(|()| client)
            };
            let (client, mut server) = tokio::try_join!(connect, port.accept(&certs, split(far))).unwrap();
            let ((mut near, mut client), mut two_records) = (client.into_inner(), Vec::new());
            io::Write::write_all(&mut client.writer(), &[0; 32 << 10]).unwrap();
            client.write_tls(&mut two_records).unwrap();
            let (kept_bytes, record_bytes) = (server.kept_bytes.unwrap(), two_records.len() / 2);
            let mut buffer = vec![0; 1 << 20];

            let (first, rest) = two_records.split_at(record_bytes + 3);
            near.write_all(first).await.unwrap();
            assert_eq!(server.reader.read(&mut buffer).await.unwrap(), 16 << 10);
            assert_eq!(kept_bytes.load(Relaxed), 6);

            let (most, last) = rest.split_at(rest.len() - 1);
            near.write_all(most).await.unwrap();
            tokio::select! {
                biased;
                read = server.reader.read(&mut buffer) => panic!("{read:?}"),
                () = std::future::ready(()) => assert!(kept_bytes.load(Relaxed) > 32 << 10),
            }

            near.write_all(last).await.unwrap();
            assert_eq!(server.reader.read(&mut buffer).await.unwrap(), 16 << 10);
            assert_eq!(kept_bytes.load(Relaxed), 0);
        }
    }
}
