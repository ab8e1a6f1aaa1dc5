//! Security without TLS, whose random bytes no seed decides. A caller says who it is, in the clear, and is believed.
//!
//! All that the store does with that knowledge is real: tokens, rights, quotas, and closing revoked connections.

use std::io;

use anabranch_model::{Address, Secret};
use anabranch_platform::{Caller, Socket, TlsLayer};
use async_trait::async_trait;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// What a connection begins with: a token, or zeros for a node.
#[derive(Clone)]
pub struct Credential(Vec<u8>);

impl Credential {
    pub const BYTES: usize = size_of::<Secret>();
    /// For a caller that sends another's bytes, credential included.
    pub const NONE: Self = Self(Vec::new());

    pub fn node() -> Self {
        Self(vec![0; Self::BYTES])
    }

    pub fn bearer(token: &Secret) -> Self {
        Self(token.0.into())
    }
}

#[async_trait]
impl TlsLayer for Credential {
    async fn connect(&self, mut socket: Socket, _: &Address) -> io::Result<Socket> {
        socket.writer.write_all(&self.0).await?;
        Ok(socket)
    }

    async fn accept(&self, mut socket: Socket) -> io::Result<(Socket, Caller)> {
        let mut bytes = [0; Self::BYTES];
        socket.reader.read_exact(&mut bytes).await?;
        Ok((socket, if bytes == [0; Self::BYTES] { Caller::Node } else { Caller::Bearer(Secret(bytes)) }))
    }
}
