//! What stands between a socket and its user in a secure cluster.

use std::io;

use anabranch_model::{Address, Secret};
use async_trait::async_trait;

use crate::Socket;

/// Who is at the other end of an accepted socket.
#[derive(Debug)]
pub enum Caller {
    /// There is no security, so it may do anything.
    Anyone,
    /// It has a certificate of the cluster's, and may do anything.
    Node,
    /// It shows a token, which has yet to be checked.
    Bearer(Secret),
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
}
