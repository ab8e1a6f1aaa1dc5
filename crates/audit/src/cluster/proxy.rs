//! A TCP proxy that holds a server's answers back, since not every kernel can delay packets.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;

/// It serves until this process ends.
pub struct Proxy {
    pub address: String,
    delay: Arc<Mutex<Duration>>,
}

impl Proxy {
    /// It listens at the router's end of the server's link.
    pub fn start(server: &str) -> Result<Self> {
        let (address, delay) = (server.replace(".2:", ".1:"), Arc::<Mutex<Duration>>::default());
        let (listener, server, shared) = (TcpListener::bind(&address)?, server.to_owned(), delay.clone());
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let (server, delay) = (server.clone(), shared.clone());
                thread::spawn(move || serve(client, &server, delay));
            }
        });
        Ok(Self { address, delay })
    }

    pub fn delay(&self, span: Duration) {
        *self.delay.lock() = span;
    }
}

fn serve(client: TcpStream, server: &str, delay: Arc<Mutex<Duration>>) -> io::Result<()> {
    let server = TcpStream::connect(server)?;
    forward(client.try_clone()?, server.try_clone()?, Arc::default())?;
    forward(server, client, delay)
}

fn forward(mut from: TcpStream, mut to: TcpStream, delay: Arc<Mutex<Duration>>) -> io::Result<()> {
    to.set_nodelay(true)?;
    let (sender, receiver) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = [0; 1 << 14];
        while let Ok(length @ 1..) = from.read(&mut buffer)
            && sender.send((Instant::now() + *delay.lock(), buffer[..length].to_vec())).is_ok()
        {}
    });
    thread::spawn(move || {
        let sent = receiver.iter().try_for_each(|(due, bytes)| {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)
        });
        to.shutdown(Shutdown::Both).and(sent)
    });
    Ok(())
}
