//! The calling side: whom it trusts, and what it shows.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{env, fmt, io};

use anabranch_model::{Address, Error, Result, Secret};
use anabranch_platform::{Caller, Socket, TlsLayer, TokenFile, text};
use async_trait::async_trait;
use rustls::client::{WantsClientCert, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ConfigBuilder, NamedGroup, RootCertStore};
use tokio::io::AsyncWriteExt;
use tokio_rustls::TlsConnector;

use crate::renewal::Renewable;
use crate::short_chains::ShortChains;
use crate::stream::{join, split};
use crate::{record_layer, unusable};

pub const TOKEN_VARIABLE: &str = "ANABRANCH_TOKEN";
const TOKEN_FILE_VARIABLE: &str = "ANABRANCH_TOKEN_FILE";
pub const CA_VARIABLE: &str = "ANABRANCH_CA";
/// Sent in place of a token, it says that two follow: the client's present one, and its first.
pub(crate) const TWO_TOKENS: [u8; 32] = *b"anabranch: two tokens come next.";

#[derive(Clone)]
pub struct Credentials {
    pub(crate) config: Renewable<ClientConfig>,
    /// `None` for a node, whose certificate is in the `config`.
    pub(crate) token: Option<Token>,
}

#[derive(Clone)]
pub(crate) enum Token {
    Fixed(Secret),
    File(Arc<TokenFile>),
}

impl Token {
    fn in_file(path: &Path) -> Result<Self> {
        Ok(Self::File(TokenFile::open(path)?.into()))
    }
}

impl Credentials {
    /// `ca` is the cluster's `ca.pem`.
    pub fn new(ca: impl AsRef<Path>, token: Secret) -> Result<Self> {
        Self::with(ca.as_ref(), Token::Fixed(token))
    }

    /// As [`Credentials::new`], with the token in a file. When that is replaced by another token of the same client,
    /// whatever uses these goes on with the new one.
    pub fn with_token_file(ca: impl AsRef<Path>, token_file: impl AsRef<Path>) -> Result<Self> {
        Self::with(ca.as_ref(), Token::in_file(token_file.as_ref())?)
    }

    fn with(ca: &Path, token: Token) -> Result<Self> {
        let config = trusting(roots(ca)?).with_no_client_auth();
        Ok(Self { config: with_extractable_keys(config).into(), token: Some(token) })
    }

    /// From `ANABRANCH_CA`, and `ANABRANCH_TOKEN_FILE` or `ANABRANCH_TOKEN`. `None` if none of them is set.
    pub fn from_environment() -> Result<Option<Self>> {
        Self::find(None, None)
    }

    /// As [`Credentials::from_environment`], for whichever of the two is not given.
    pub fn find(ca: Option<PathBuf>, token: Option<Secret>) -> Result<Option<Self>> {
        Self::find_rest(ca, token.map(Token::Fixed))
    }

    /// As [`Credentials::find`], with the token in a file.
    pub fn find_with_token_file(ca: Option<PathBuf>, token_file: Option<&Path>) -> Result<Option<Self>> {
        Self::find_rest(ca, token_file.map(Token::in_file).transpose()?)
    }

    fn find_rest(ca: Option<PathBuf>, token: Option<Token>) -> Result<Option<Self>> {
        let token = match (token, env::var_os(TOKEN_FILE_VARIABLE), env::var(TOKEN_VARIABLE)) {
            (Some(token), ..) => Some(token),
            // They may be of two clients, whose rights and writers differ.
            (None, Some(path), Ok(text))
                if !text.is_empty() && Self::read_token(path.as_ref())?.reveal() != text.trim() =>
            {
                return Err(Error::Invalid(format!(
                    "{TOKEN_VARIABLE} and {TOKEN_FILE_VARIABLE} give different tokens; unset one"
                )));
            }
            (None, Some(path), _) => Some(Token::in_file(path.as_ref())?),
            (None, None, text) => text.ok().map(|text| text.parse().map(Token::Fixed)).transpose()?,
        };
        match (ca.or_else(|| env::var_os(CA_VARIABLE).map(PathBuf::from)), token) {
            (Some(ca), Some(token)) => Self::with(&ca, token).map(Some),
            (None, None) => Ok(None),
            (Some(_), None) => Err(Error::Denied(format!(
                "there is no token; set {TOKEN_VARIABLE} or {TOKEN_FILE_VARIABLE}"
            ))),
            (None, Some(_)) => Err(Error::Invalid(format!(
                "a token is only sent over TLS; set {CA_VARIABLE} to the path of the cluster's ca.pem"
            ))),
        }
    }

    pub fn read_token(path: &Path) -> Result<Secret> {
        TokenFile::read(path)
    }

    /// The token, and the client's first if that was another.
    fn secrets(&self) -> Option<(Secret, Option<Secret>)> {
        self.token.as_ref().map(|token| match token {
            Token::Fixed(token) => (token.clone(), None),
            Token::File(file) => file.secrets(),
        })
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials")
            .field("token", &self.secrets().map(|(token, _)| token))
            .finish_non_exhaustive()
    }
}

#[async_trait]
impl TlsLayer for Credentials {
    async fn connect(&self, socket: Socket, address: &Address) -> io::Result<Socket> {
        let mut socket = record_layer::connect(socket, self.config.get(), server_name(address)?).await?;
        match self.secrets() {
            Some((token, None)) => socket.writer.write_all(&token.0).await?,
            Some((token, Some(first))) => {
                socket.writer.write_all([TWO_TOKENS, token.0, first.0].as_flattened()).await?
            }
            None => {}
        }
        Ok(socket)
    }

    async fn connect_to_other_program(&self, socket: Socket, address: &Address) -> io::Result<Socket> {
        Ok(split(TlsConnector::from(self.config.get()).connect(server_name(address)?, join(socket)).await?))
    }

    async fn accept(&self, socket: Socket) -> io::Result<(Socket, Caller)> {
        Ok((socket, Caller::Stranger))
    }

    fn token_file(&self) -> Option<&TokenFile> {
        if let Some(Token::File(file)) = &self.token { Some(file) } else { None }
    }
}

fn server_name(address: &Address) -> io::Result<ServerName<'static>> {
    ServerName::try_from(address.host().to_owned()).map_err(io::Error::other)
}

/// Prefers AES-128 and X25519, which cost the least. Handshakes run on the thread that serves everyone else.
pub(crate) fn provider() -> Arc<CryptoProvider> {
    #[expect(deprecated, reason = "the provider with post-quantum key exchange needs more than a C compiler")]
    let mut provider = ring::default_provider();
    provider.cipher_suites.sort_by_key(|suite| *suite != ring::cipher_suite::TLS13_AES_128_GCM_SHA256);
    // A server picks P-384 if it is offered at all.
    provider.kx_groups.retain(|group| group.name() != NamedGroup::secp384r1);
    Arc::new(provider)
}

pub(crate) fn trusting(roots: Arc<RootCertStore>) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    let builder = ClientConfig::builder_with_provider(provider()).with_safe_default_protocol_versions();
    let verifier = WebPkiServerVerifier::builder_with_provider(roots, provider()).build();
    let verifier = Arc::new(ShortChains(verifier.expect("there is a root, and no list of revocations")));
    builder.expect("ring has the default versions").dangerous().with_custom_certificate_verifier(verifier)
}

/// The [`record_layer`] needs that.
pub(crate) fn with_extractable_keys(mut config: ClientConfig) -> Arc<ClientConfig> {
    config.enable_secret_extraction = true;
    Arc::new(config)
}

pub(crate) fn roots(path: &Path) -> Result<Arc<RootCertStore>> {
    let mut roots = RootCertStore::empty();
    certificates(path)?.into_iter().try_for_each(|root| roots.add(root)).map_err(unusable(path))?;
    Ok(Arc::new(roots))
}

pub(crate) fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let pem = text::read_file(path).map_err(unusable(path))?;
    let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    Some(found.map_err(unusable(path))?)
        .filter(|found| !found.is_empty())
        .ok_or_else(|| unusable(path)("it holds no certificate"))
}
