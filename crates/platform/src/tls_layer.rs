//! What stands between a socket and its user in a secure cluster.

use std::io;

use anabranch_model::{Address, Secret};
use async_trait::async_trait;

use crate::{Reading, Socket, TokenFile};

/// Who is at the other end of an accepted socket.
#[derive(Debug)]
pub enum Caller {
    /// There is no security, so it may do anything.
    Anyone,
    /// It has a certificate of the cluster's, and may do anything.
    Node,
    /// It shows a token, which has yet to be checked.
    Bearer(Secret),
    /// The same, for a client whose token has been replaced. See [`TokenFile`].
    Renewed { token: Secret, first: Secret },
    /// It shows nothing.
    Stranger,
}

/// A secured socket must be flushed for what was written to leave.
#[async_trait]
pub trait TlsLayer: Send + Sync + 'static {
    async fn connect(&self, socket: Socket, address: &Address) -> io::Result<Socket>;
    async fn accept(&self, socket: Socket) -> io::Result<(Socket, Caller)>;

    /// For a server that is not Anabranch, and may use TLS in other ways.
    async fn connect_to_other_program(&self, socket: Socket, address: &Address) -> io::Result<Socket> {
        self.connect(socket, address).await
    }

    /// Where its token comes from, if that can change.
    fn token_file(&self) -> Option<&TokenFile> {
        None
    }

    /// The metrics of its certificates.
    fn readings(&self) -> Vec<Reading> {
        Vec::new()
    }
}
