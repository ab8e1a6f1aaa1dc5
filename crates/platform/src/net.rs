//! Ordered byte streams between nodes.

use std::io;

use anabranch_model::Address;
use async_trait::async_trait;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::Damper;

pub struct Socket {
    pub reader: Box<dyn AsyncRead + Send + Unpin>,
    pub writer: Box<dyn AsyncWrite + Send + Unpin>,
    pub damper: Damper,
}

impl Socket {
    pub fn new(
        reader: impl AsyncRead + Send + Unpin + 'static,
        writer: impl AsyncWrite + Send + Unpin + 'static,
    ) -> Self {
        Self { reader: Box::new(reader), writer: Box::new(writer), damper: Damper::default() }
    }
}

#[async_trait]
pub trait Listener: Send {
    /// Where it listens, with the port filled in if 0 was asked for.
    fn address(&self) -> Address;

    async fn accept(&mut self) -> io::Result<Socket>;
}
