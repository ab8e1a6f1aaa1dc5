//! A node's side: it shows its certificate both ways, and tells callers that have one from those that do not.

use std::io;
use std::path::Path;
use std::sync::Arc;

use anabranch_model::{Address, Result, Secret};
use anabranch_platform::{Caller, Shield, Socket};
use async_trait::async_trait;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::ClientCertVerifier;
use rustls::{ClientConfig, ServerConfig};
use tokio::io::{AsyncBufReadExt, AsyncReadExt};
use tokio_rustls::TlsAcceptor;

use crate::credentials::{certificates, provider, roots, trusting};
use crate::stream::{join, split};
use crate::{Credentials, unusable};

pub const CA_FILE: &str = "ca.pem";
pub const CERTIFICATE_FILE: &str = "node.pem";
pub const KEY_FILE: &str = "node.key";

const FIRST_BYTE_OF_TLS: u8 = 0x16;

#[derive(Clone)]
pub struct NodeCerts {
    own: Credentials,
    for_bearers: Arc<ClientConfig>,
    calls: TlsAcceptor,
    https: TlsAcceptor,
}

impl NodeCerts {
    /// `folder` is one that [`Authority::issue`](crate::Authority::issue) made.
    pub fn load(folder: &Path) -> Result<Self> {
        let (roots, chain) = (roots(&folder.join(CA_FILE))?, certificates(&folder.join(CERTIFICATE_FILE))?);
        let key_path = folder.join(KEY_FILE);
        // The parser's own words might quote the file.
        let key = PrivateKeyDer::from_pem_file(&key_path);
        let key = key.map_err(|_| unusable(&key_path)("it cannot be read, or holds no key"))?;
        let acceptor = |verifier: Arc<dyn ClientCertVerifier>| {
            let builder =
                ServerConfig::builder_with_provider(provider()).with_safe_default_protocol_versions()?;
            let mut config = builder
                .with_client_cert_verifier(verifier)
                .with_single_cert(chain.clone(), key.clone_key())?;
            config.send_tls13_tickets = 0;
            Ok::<_, rustls::Error>(TlsAcceptor::from(Arc::new(config)))
        };
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider());
        let verifier = verifier.allow_unauthenticated().build().map_err(unusable(folder))?;
        let own = trusting(roots.clone()).with_client_auth_cert(chain.clone(), key.clone_key());
        let mut own = own.map_err(unusable(folder))?;
        // etcd insists on this, and nodes ignore it.
        own.alpn_protocols = vec![b"h2".into()];
        Ok(Self {
            own: Credentials { config: Arc::new(own), token: None },
            for_bearers: Arc::new(trusting(roots).with_no_client_auth()),
            calls: acceptor(verifier).map_err(unusable(folder))?,
            https: acceptor(WebPkiClientVerifier::no_client_auth()).map_err(unusable(folder))?,
        })
    }

    /// These may do anything, so never use them on a client's behalf.
    pub fn credentials(&self) -> Credentials {
        self.own.clone()
    }

    /// For acting on a client's behalf, with no more than its rights.
    pub fn credentials_for(&self, token: Secret) -> Credentials {
        Credentials { config: self.for_bearers.clone(), token: Some(token) }
    }

    /// Proves nothing about the caller.
    pub async fn accept_https(&self, socket: Socket) -> io::Result<Socket> {
        Ok(split(self.https.accept(join(socket)).await?))
    }
}

#[async_trait]
impl Shield for NodeCerts {
    async fn connect(&self, socket: Socket, address: &Address) -> io::Result<Socket> {
        self.own.connect(socket, address).await
    }

    async fn accept(&self, socket: Socket) -> io::Result<(Socket, Caller)> {
        let mut plain = join(socket);
        if plain.fill_buf().await?.first() != Some(&FIRST_BYTE_OF_TLS) {
            return Ok((split(plain), Caller::Stranger));
        }
        let mut stream = self.calls.accept(plain).await?;
        if stream.get_ref().1.peer_certificates().is_some() {
            return Ok((split(stream), Caller::Node));
        }
        let mut token = Secret(Default::default());
        stream.read_exact(&mut token.0).await?;
        Ok((split(stream), Caller::Bearer(token)))
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{KeyPair, PKCS_ECDSA_P256_SHA256};
    use rustls::crypto::cipher::OutboundPlainMessage;
    use rustls::{CipherSuite, ConnectionTrafficSecrets, ContentType, NamedGroup, ProtocolVersion};
    use tokio::io::AsyncWriteExt;
    use tokio_rustls::TlsConnector;

    use super::*;
    use crate::Authority;

    #[tokio::test]
    async fn a_handshake_uses_only_the_algorithms_that_are_quick() {
        let folder = tempfile::tempdir().unwrap();
        let machine = Authority::open(folder.path()).unwrap().issue(&["a"]).unwrap();
        let certs = NodeCerts::load(&machine).unwrap();
        let (near, far) = tokio::io::duplex(1 << 16);
        let connect = TlsConnector::from(certs.for_bearers.clone()).connect("a".try_into().unwrap(), near);
        let (client, _server) = tokio::try_join!(connect, certs.calls.accept(far)).unwrap();
        let agreed = client.get_ref().1;
        assert_eq!(agreed.negotiated_key_exchange_group().unwrap().name(), NamedGroup::X25519);
        assert_eq!(agreed.negotiated_cipher_suite().unwrap().suite(), CipherSuite::TLS13_AES_128_GCM_SHA256);
        for path in [folder.path().join("ca.key"), machine.join(KEY_FILE)] {
            let key = KeyPair::from_pem(&std::fs::read_to_string(path).unwrap()).unwrap();
            assert_eq!(key.algorithm(), &PKCS_ECDSA_P256_SHA256);
        }
    }

    /// Has a client send its token and then these bytes of a handshake, and hang up. Gives why the server stops reading.
    async fn send_as_handshake(plain: &[u8]) -> io::Error {
        let folder = tempfile::tempdir().unwrap();
        let certs = NodeCerts::load(&Authority::open(folder.path()).unwrap().issue(&["a"]).unwrap()).unwrap();
        let mut config = ClientConfig::clone(&certs.for_bearers);
        config.enable_secret_extraction = true;
        let (near, far) = tokio::io::duplex(1 << 20);
        let connect = async {
            let mut client =
                TlsConnector::from(Arc::new(config)).connect("a".try_into().unwrap(), near).await?;
            client.write_all(&[1; 32]).await.map(|()| client)
        };
        let (client, (mut server, _)) = tokio::try_join!(connect, certs.accept(split(far))).unwrap();

        let (mut near, client) = client.into_inner();
        let suite = client.negotiated_cipher_suite().unwrap().tls13().unwrap();
        let (first, secrets) = client.dangerous_extract_secrets().unwrap().tx;
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else { panic!("another cipher") };
        let mut encrypter = suite.aead_alg.encrypter(key, iv);
        for (number, part) in (first..).zip(plain.chunks(16 << 10)) {
            let record = OutboundPlainMessage {
                typ: ContentType::Handshake,
                version: ProtocolVersion::TLSv1_2,
                payload: part.into(),
            };
            near.write_all(&encrypter.encrypt(record, number).unwrap().encode()).await.unwrap();
        }
        near.shutdown().await.unwrap();
        server.reader.read_to_end(&mut Vec::new()).await.unwrap_err()
    }

    /// TLS keeps the parts until the message is whole, and nothing counts them.
    #[test]
    #[should_panic(expected = "it was all kept")] // Known bug 105
    fn a_client_that_sends_most_of_a_huge_handshake_message_after_its_token_is_not_waited_for() {
        let key_update = [&[24, 0, 0xfa, 0][..], &[0; 60_000]].concat();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let error = runtime.block_on(send_as_handshake(&key_update));
        assert_ne!(error.kind(), io::ErrorKind::UnexpectedEof, "it was all kept, until the client hung up");
    }
}
